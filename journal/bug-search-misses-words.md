# Search missed words of a file's own path

- **Found by:** an independent test of publishing.
- **Symptom:** Arabic words that start with waw, prefixes that end inside an affix or a Thai word, `1974г` after a Latin
  word, and words with two apostrophes had no match.
- **Cause:** The stemmer removes one prefix only, ICU gives digits the script of the preceding word, and apostrophes were
  removed all or none.
- **Fix:** The index gets [further terms](../docs/formats/collections.md#terms), and keeps the old ones.
- **Cost:** Up to about four terms for an Arabic word in place of one. An edition rewrites all postings of a changed file.
- **Test:** `FoldingAnalyzerTest`, with a seeded property test over nine alphabets.

## Indexes of 0.2.0

These still missed the words, also in later editions, for each file that had not changed.

The first attempt made a query also read the terms that 0.2.0 would have written. That worked for an Arabic stem, with and without
waw. It cannot work in general: 0.2.0 has `2563` only at the end of `รายงาน2563`, and `12` at the end of `no12` or `abcno12`, and
postings are sorted by the start of a term.

Now the root records a term version. A search of an edition without it may scan the documents, and the next edition adds the missing
postings of all files. 0.2.0 ignores the field and drops it when it writes, which is right, since its new files lack the terms. The second
posting list for waw was removed. If a page of the documents is unreadable, the edition is still published, with the old version.

The cost is in [the manual](../docs/collections.md#editions-of-020). By extrapolation, a scan without a match in 2 million files takes
100 MB and over a minute until the publisher has written one more edition. `OlderIndexTest` covers both the scan and the completed index.

At first every search scanned. An independent test of the clients measured 20 to 26 s instead of 1 s for 200,000 files, and 503 for
2 of 10 concurrent searches. `OlderPostings` now serves ordinary words, also before `™` and in two parts. The test is
`OlderIndexTest.rareWordIsFoundWithoutAScanOfTheDocuments`.

**Still open.** Such a word is missed beside another symbol that NFKC turns into letters or digits, or if the index has it only in three or
more parts. Any word can occur so, and only a scan finds all of them. `OlderIndexTest.joinedWordIsFoundInTheOlderEdition` is expected to fail.
