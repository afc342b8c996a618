package org.zinder.zircon.node.identity;

import org.zinder.zircon.core.model.Member;

/** The contents of a certificate that this network's authority signed. */
public record CertifiedKey(Member member, VerifyingKey key) {}
