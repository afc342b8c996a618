# `get -o FILE` gave further users access to the file

- **Found by:** an independent test of the clients.
- **Symptom:** If `FILE` had another group or an ACL, the user's primary group could read the download.
- **Cause:** The new file got the old one's mode bits, but neither its group nor its ACL. The group bits of a file with an ACL are its mask.
- **Fix:** It gets the group too, or no group permissions if the user may not assign that group. The JDK copies an ACL only together with its
  file. So where the group bits allow reading and those of others do not, the download is written into a copy of the old file.
- **Cost:** In that case, one more local copy of the old and of the new file. Any other ACL is not kept.
- **Test:** `DownloadStagingTest.replacedFileKeepsItsGroup`. The JDK cannot set an ACL, so that case has no automatic test.
