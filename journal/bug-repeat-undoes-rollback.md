# A repeated publication undid a rollback

- **Found by:** an independent test of the core.
- **Symptom:** A name went from A to B, and was rolled back to A. A repeat of the request "B after A" then published B again. Under a
  further edition, the repeat got 409 although it had taken effect.
- **Cause:** A request named its base by link, which a rollback repeats.
- **Fix:** `previousEdition` adds the base's number, and the commands and `ZirconClient` send it. All editions from that number on must
  have the base's link. Requiring that very number would turn each edition that only repeats its predecessor, as contention produces,
  into a conflict.
- **Still open** for a request with `previous` alone. Its repeat has the same bytes as a new request to publish B once more, and may
  arrive at another node, so no node can tell them apart. Taking both for a repeat would acknowledge the new one without publishing it.
- **Tests:** `repeatedRequestDoesNotUndoARollback` and `editionThatRepeatsTheBaseIsNoConflict` in `PublicationOutcomeTest`, and
  `NameClientTest.repeatedPublicationDoesNotUndoARollback`. `repeatedRequestWithoutANumberDoesNotUndoARollback` is expected to fail.
