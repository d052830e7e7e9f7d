# A damaged handshake accused sound disks

**Found by** independent testing of faulty links.

**How it showed.** The link out of one node flipped a bit in each packet for a second. The two other nodes recorded a loss, and every shard stayed down.

**The cause.** Frames had checksums, and the handshake's lines had none. One wrong digit in a testimony accused the dialler.

**The fix.** Each line after the dialler's details has a CRC-32, which also covers the dialler's opening lines. That guards testimonies, refusals, placement queries and introductions, and a damaged thread number can no longer send frames to the wrong reader.
The dialler asks for checksums with a `+` that `8d601802` ignores, so this needs no cluster version.

A frame with a damaged *length* made its reader swallow later frames while still answering pings. A reader now looks whether an overdue frame's checksum fits a shorter body, and then closes the connection.

The liveness counts still have no checksum. By reading, the pacer never believes more than was sent, so a wrong count only changes one connection's window for a while.

**The tests.** `a_damaged_testimony_accuses_nobody`, `an_empty_node_takes_no_damaged_placement`, `a_frame_with_a_damaged_length_ends_its_connection` and `no_flipped_bit_in_either_direction_gives_an_answer_that_parses`.

**The cost.** Ten bytes a line. A handshake with `8d601802` stays unchecked.
