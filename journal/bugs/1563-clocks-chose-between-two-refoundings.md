# Clocks chose between two refoundings

**Found by** a review of the documented limits.

**How it showed.** Two recoveries knew nothing of each other, and the clocks had gone back between them. The cluster in use stopped, and the abandoned one served.

**The cause.** The later date won.

**The fix.** [Both stop](../1570-where-two-histories-meet.md#two-refoundings), unless one knew of the other.

**The test.** `a_given_up_refounding_stops_although_most_clocks_have_gone_back_since` and `two_refoundings_that_know_nothing_of_each_other_both_stop_until_the_operator_names_one`.

**The cost.** One machine of an abandoned recovery stops the cluster in use, until `edkv recover --cluster-id`.
