# `add` did not find a percent-encoded path

- **Found by:** an independent test of the clients.
- **Symptom:** `add LINK/a%20b.txt` exited with 3, while `get`, `ls` and `check` found `a b.txt`. So did a path with trailing
  punctuation.
- **Cause:** `LinkImporter` accepted only another Unicode normalization, so that it never publishes a guess. The manual did not
  say so.
- **Fix:** It also accepts percent-encoding, and punctuation after the last name. An ellipsis and the other corrections stay refused,
  and the manual says so: they would turn `LINK/private/...` or `LINK/private…` into the whole directory.
- **Cost:** One more lookup for a path with `%` or trailing punctuation.
- **Tests:** `addedPathIsPercentDecodedUnlessItExists`, `addedPathIsFoundDespiteTrailingPunctuation` and `addedPathIsNeverShortened`
  in `EditionAccuracyTest`.
