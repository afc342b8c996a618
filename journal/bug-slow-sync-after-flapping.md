# Two nodes stayed unsynced after repeated short partitions

**Found by** a recorded load run at e1a2f51b. It is open.

**Symptom.** A third of 34 processes were cut off eight times, for 2 to 12 s each. Two nodes had the quorum but were not synced 150 s after the last heal.
They were ready at the next sample, 128 s later. The nodes shared four cores, at a load average of over 150 on 32. No answer was wrong.

**Cause.** Unknown. By reading, an overloaded node dials its neighbors one by one, and cannot sync while a first dial waits.

**Test.** None shows it. In 40 simulations of that schedule without overload, all nodes were ready within 16 s.
