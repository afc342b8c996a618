# A chunk fetch can answer after 5 s

- **Found by** the [check of the promises](promise-check.md).
- **Symptom.** On an overloaded machine, 422 of 2,465 fetches took over 5 s.
- **Cause.** Presumably the process gets no processor time in which to answer.
- **Fix.** None.
- **Tests.** None, because only a starved process shows it, which is not deterministic.
