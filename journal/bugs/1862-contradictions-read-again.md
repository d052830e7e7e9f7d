# The documents' contradictions, read again

Where two pages had disagreed, the weaker statement had been kept. A second reader judged each: the stronger one holds, unless it was a slip of the pen.

| The stronger statement | Verdict |
|---|---|
| The wait after a reboot ends at the write-off | A promise, and broken. The known issue now says so. |
| `Rejected` means that nothing changed | A promise. A script that fails after a write now gives `Unknown`, so the exception is deleted. |
| A leader stays above 320 KiB a second | A slip. The page of promises gave both rates, and the page on troubleshooting took the wrong one. |
| Scans and the slot commands show no speculation on durable keys | A promise, and they now wait. `MONITOR` still shows such a request, which is a known issue. |
| Reading keys takes the data password | A slip. Backups and `FLUSHALL` were documented as administration. |
| A certificate for an unknown id can do nothing | A promise, and broken by an old watchword. It is a known issue. |
| A command uses the cluster with most of the addresses | A slip. Admin commands refuse on purpose, since they cannot know which cluster is meant. |
