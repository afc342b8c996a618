# Two concurrent first commands read in two colors

- **Found by** an independent test of privacy.
- **Symptom.** One of two seeds ran an invite of another color. Two first commands with a data directory each ended in different colors.
- **Cause.** The first released the shared file once it had recorded the listed color. The second adopted that, and the first then took the
  color that answered its dial.
- **Fix.** The first keeps the lock until it has joined, or for 15 s. Each reader without a color takes the lock. A later change of color is a conflict.
- **Cost.** While the seeds are silent, a second new reader waits up to 15 s, or until a first command without a data directory ends.
- **Test.** `SharedColorTest.secondReaderWaitsForTheColorThatAnswersTheFirstDial`.
