# Small huge pages came unasked

2027-01-10

**What showed.** On a host with Linux 6.18, `a_node_gets_huge_pages_only_where_it_asks_whatever_the_host_is_set_to` failed every time. `large_values_that_have_been_deleted_strand_no_memory` failed once, with 10.4 MiB stranded against a limit of 10.

**The cause.** Linux has a setting for each size of huge page. This host's main setting was `madvise`, but that for pages of 16 kB was `always`. The node read only the main one, so its untouched memory became resident in steps of 16 kB.

**The fix.** The node asks Linux for huge pages only where it advises them (`PR_THP_DISABLE_EXCEPT_ADVISED`). Before Linux 6.18 that fails, and the node then reads the setting of every size.
On a newer kernel, a host that is set to `always` now gives the node the huge pages that it asks for, where it had none. That gain was not measured.

**What the first fix missed.** Every test passed, but a filled node had 4 MiB in huge pages where it had had 104. The log turns huge pages on for one touch of its buffer, and then turned them off altogether. It now does that only where they were off altogether. This was checked by hand, in `smaps_rollup`, and has no test.

**The tests** are those two, unchanged, and `one_size_that_is_always_given_counts_against_the_host`.
