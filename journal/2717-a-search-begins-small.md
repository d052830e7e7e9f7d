# A search begins small

2027-01-10

## The problem

A dispatch service asks for the ten nearest drivers within 5 km. The search began with the four cells that cover that circle, and split them down to the few hundred metres that held the answer. Each split searches the tree three times from its root. All of a city's searches run under one lock, so this bounds their rate.

## The change

The centre's neighbours in the order of scores are mostly near it on the map too. If `count` of them are live and inside the shape, no farther member can be in the reply, so the search begins with the cells around that smaller circle.
A flat map chooses among the neighbours, but the bound is their exact distance, so the reply is the same at any latitude and for any shape. A rough trial had used the flat distance with a margin of 1%, which is wrong near the poles, and had covered only circles.

Two small changes came with it. A queued point keeps its member, which spares a search from the root for each result. A distance is written without `format!`.

## Figures

`cargo bench -p edkv-store --bench dispatch` has 100,000 drivers who move and expire. It ran on a very busy Intel machine, the two builds in turn. Times are the mean of a search, in µs.

| Three runs | Before | After |
|---|---|---|
| The nearest 10, in the crowd | 46.7, 46.9, 47.8 | 24.3, 24.0, 33.7 |
| The nearest 10, in the suburbs | 22.2, 22.2, 21.7 | 18.1, 17.8, 24.8 |
| The nearest 100, in the crowd | 121, 131, 148 | 108, 112, 136 |

The last row has no narrow start, and so shows the two small changes by themselves: about a tenth. With a narrow start it took 133 to 136, against 135 to 139, so only searches for up to 32 members have one.
A whole node's rate of searches was not measured.
