# Search missed words of a file's own path

- **Found by:** an independent test of publishing.
- **Symptom:** Arabic words that start with waw, prefixes that end inside an affix or a Thai word, `1974г` after a Latin
  word, and words with two apostrophes had no match.
- **Cause:** The stemmer removes one prefix only, ICU gives digits the script of the preceding word, and apostrophes were
  removed all or none.
- **Fix:** The index gets [further terms](../docs/formats/collections.md#terms), and keeps the old ones. Searches read two
  posting lists for an Arabic stem, which also serves published indexes. The other forms need the file to be indexed again:
  looking up `1974` for `1974г` would fetch every document of that year.
- **Cost:** Up to about four terms for an Arabic word in place of one. An edition rewrites all postings of a changed file.
- **Test:** `FoldingAnalyzerTest`, with a seeded property test over nine alphabets. Three tests of `OlderIndexTest` show the
  words that an index of 0.2.0 still misses, and are expected to fail.
