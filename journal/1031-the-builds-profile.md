# The build's profile

2027-01-08

A put's profile is flat, and the program has 26 MB of code and constants. So we expected the compiler's settings to matter.
**We kept thin LTO with 16 units.**

The figures are CPU ns for a put over three nodes of one core. The clusters of one comparison ran on the same cores, and their
generators took turns of 80 ms. The machine was saturated, so compare only figures in the same position.

| Setting | Load | Thin LTO, 16 units | With the setting |
|---|---|---|---|
| Fat LTO, one unit, `panic = "abort"` | Pipelined | 1,773; 1,713; 1,610; 2,037; 1,987 | 1,650; 1,715; 1,549; 1,979; 1,890 |
| | One shard | 1,865; 1,809; 1,840; 1,736; 1,604 | 1,814; 1,751; 1,797; 1,701; 1,522 |
| | No pipeline | 14,057; 16,131; 18,465; 18,758; 19,131 | 13,876; 15,370; 18,607; 17,687; 18,879 |
| Thin LTO, one unit, `panic = "abort"` | Pipelined | 2,274; 2,701; 2,398; 2,135; 2,592 | 2,648; 2,852; 2,560; 2,203; 2,492 |
| | One shard | 2,520; 2,588; 2,400; 1,872; 1,896 | 2,222; 2,555; 2,225; 1,808; 1,904 |
| | No pipeline | 19,044; 16,951; 19,413; 15,852; 16,445 | 18,498; 16,931; 19,022; 16,399; 15,938 |
| Profile-guided optimisation of our own crates | Pipelined | 3,116; 3,162; 2,820; 2,262 | 3,091; 3,039; 2,555; 2,032 |
| | One shard | 2,085; 1,961; 1,917; 1,837 | 2,038; 1,761; 1,748; 1,677 |
| | No pipeline | 14,893; 16,349; 15,713; 16,662 | 14,290; 15,121; 14,890; 16,003 |

- **Fat LTO gains about 3%,** and the code shrinks to 17 MB. The build took 7 min 46 s on four cores, which it shared with another
  for the first 4.5 minutes. The rest ran on one core, so more cores would help little, and CI has 18 minutes for everything.
- **One unit and aborting gain nothing that we could measure** with thin LTO. They were not timed apart.
- **A profile gains about 6%,** on the very loads that it was trained on, so that is an upper bound. A profile fits one compiler and
  one commit, so a plain `cargo build` cannot use it. It was too little to show where outlining belongs.

Our first guided build was no faster, and ran the same number of instructions in each function. Its profile had been silently ignored.
The two builds had compiler wrappers at different paths, and with one path the profile was used.
