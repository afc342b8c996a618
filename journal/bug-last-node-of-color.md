# The last online node of a color reads nothing

**Found by** an independent test of names. It is open.

**Symptom.** Four of one color's five nodes were killed, among 20. The fifth reported `no_tunnels`, and gave 503 for a name and a saved
file, also after 4 minutes. The other 15 nodes worked.

**Cause.** By reading, a tunnel needs a guard of the node's own color. A guard of another color would get her address and could also
see her keys, so the node waits. No fix was tried.

**Test.** `NameTest.lastNodeOfAColorResolvesAName`, expected to fail.
