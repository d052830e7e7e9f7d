# A backup needed more places than full nodes had

**Found by** independent testing of the operator's tools.

**How it showed.** Three full nodes had 256 shards, and 64 places each for operators. The backup saved nothing, and said that no leader served.

**The cause.** Each copy kept a connection. The copies took [every place](1232-a-backup-shut-itself-out.md), so the backup could no longer ask who led.

**The fix.** Once a node has no place left, its copies begin again and share one connection, with `ED.BACKUP COPY`. Other nodes' copies keep their own, so that no chunk waits behind the polls of other trails.

**The test.** `a_full_node_is_backed_up_although_it_has_more_shards_than_places`.

**The cost.** A full node's first copies are made twice, and a broken connection loses all that share it. A full node of `8d601802` can be no source.
