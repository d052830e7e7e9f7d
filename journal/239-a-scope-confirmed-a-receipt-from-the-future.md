# A scope confirmed an adopted receipt that was never issued

2027-01-06

Found by a tester of the clients, on real processes.

A scope made a put, adopted a receipt of epoch 77 of that shard, and synced with success. Alone in a scope, that receipt is rejected. It takes a damaged receipt, or one from a history that was rolled back.

A scope syncs each shard from a receipt of its lowest epoch, so no node saw the other. Both clients now keep each shard's highest adopted receipt. If that lies beyond the sync's own receipt, the scope fails for good.
A made-up index in an epoch that has ended whole is still not noticed, unless the sync starts from it.

The tests are the scenarios "an adopted receipt of an epoch that has not begun fails every sync" and "an adopted receipt beyond the end of the log fails the sync". Nothing more is sent.
