package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.List;
import org.zinder.zircon.node.identity.Credentials;

class CertificateFuzzTest implements FuzzTarget {
    private final Credentials credentials = Fixtures.readInvite().getCredentials();

    @Override
    public List<byte[]> createSeeds() {
        return List.of(credentials.getEncodedCertificate());
    }

    @Override
    public boolean checkInput(byte[] input) {
        byte[] certificate = Arrays.copyOf(input, Credentials.CERTIFICATE_SIZE_BYTES);
        try {
            credentials.verifyEncoded(certificate);
        } catch (CertificateException refusal) {
            return false;
        }
        assertThat(certificate).isEqualTo(credentials.getEncodedCertificate());
        return true;
    }
}
