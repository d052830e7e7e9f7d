# A library's repeat got a later receipt

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** A repeat of `ED.ONCE … ED.SET` got a receipt from after a failover. A sync from it succeeded, although a put after the first try was lost.

**Cause.** [The earlier fix](2971-a-repeat-gave-a-later-receipt.md) kept the receipt only for our own clients.

**Fix.** An id keeps the receipt whenever its reply has one. A library's is kept as it was shown, so it covers a split shard's relatives from that moment, and it is repeated even after a promotion. The receipt at the end of an error, such as `WRONGTYPE`, is still the repeat's own.

**Cost.** About 16 bytes for each such id. An id that an earlier build of 0.2.0 kept for such a write now counts as that of another command.

**Tests.** `a_repeat_gets_the_receipt_of_its_write`.
