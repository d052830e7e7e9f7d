# A test of stranded memory counted the program's code

2027-01-10

`large_values_that_have_been_deleted_strand_no_memory` allowed 32 MiB of resident memory beyond the heap, and began to fail. Most of that was never memory that deleted values had left behind. The same load on test builds, in kB:

| | 0.1.0 | Now |
|---|---|---|
| Mapped files, the program and its libraries (`RssFile`) | 22,104 | 25,468 |
| Other resident memory beyond the heap | 8,075 | 8,922 |
| What the bound left for that | 10,664 | 7,300 |

So the test failed because the program has grown. It now reads the kernel's count of anonymous memory, and allows 10,240 kB beyond the heap, which is a little less than it allowed 0.1.0. Its load and its wait are unchanged.
The 850 kB by which the second row has grown were not traced. The node has one more thread.
