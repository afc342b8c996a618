# A name resolved to an older edition while a partition healed in stages

**Found by** an independent test of the core. It is fixed in part.

**Symptom.** Of 32 nodes, a name's three holders in each of two colors were cut off for 60 s. They then regained the other two colors,
but not their own. In two runs, 2 of 823 and 1 of 697 resolves gave the edition before an acknowledged one.

**Cause.** By reading, inserts used the returned nodes again. Their substitutes still took them for crashed, received no copy, and denied
the edition. A fetch of a series key ended with the first two answers. A plain chunk is not affected, since its not-found covers all
three routable colors.

**Fix.** The fetch waits up to 2 s for the third answer.

**Cost.** Each step of a resolve takes as long as its slowest path, and 2 s longer if one path is silent or refuses.

**Open.** If the third path also fails or is later than that, the two misled colors still decide. Requiring all three would let one
refusing node block a name. The fix of the cause is that a returning node confirms and denies nothing until its substitutes know of it.
That was not built: 16 simulations of the partition did not show the bug, so such a change had no test.

**Tests.** `NameTest.twoColorsThatMissedAnEditionDoNotOutvoteTheThird` places the copies as that partition would.
`twoColorsThatMissedAnEditionDoNotOutvoteAThirdThatRefuses` is expected to fail.
