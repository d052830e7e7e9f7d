# One large reply made a cluster unrestorable

2027-01-10.

**Found by** independent testing of the operator's tools. `ED.ONCE jobs id WHOLE LPOP jobs 90` gave a reply of 9 MB. While that id lasted, backups and archives verified, but `init --from`, `init --follow ARCHIVE` and
`recover --from` failed. So did a plain `edkv recover` from a sound replica, and a shard that is down expires no id.

**Cause.** A snapshot's chunk ends between two records, and an id's record has the whole reply, of up to a log entry's 16 MiB. `ED.INIT`, `ED.RECOVER` and `ED.ARCHIVE LOAD` carry a chunk in one request, and a node took 8 MiB at most.
No other record is so large: a string, a field or a stream's entry has at most 4 MiB. Files of keys and frames between nodes already allowed 32 MiB, and a standby's entries 17 MiB. This was read in the code.

**Fix.** Those three may have 32 MiB, if their sender [may run them](3645-every-named-user-could-send-a-chunk.md). A first attempt missed the archive's. Every other request keeps its limit. Dividing the record would have changed the format, and left the backups that exist unrestorable.

**Cost.** A node holds one such request, and a copy or two of its chunk, while it is restored or recovered.

**The tests** are `a_large_reply_that_an_id_keeps_goes_through_an_archive_a_backup_and_a_recovery` and `only_an_admins_chunk_of_keys_may_exceed_the_limit_on_requests`.
