# A late alert for a cut

**Found by** independent testing of the promises, with a real Prometheus.

**How it showed.** `EdkvCut` fired about ten minutes after the cut, since Prometheus had just started.

**The cause.** The rule compared the count with that of ten minutes ago. A new Prometheus has none, and nor has the child of a split.

**The fix.** The first count of such a series stands in.

**The test.** The case "a cut counts at once in a series that is under ten minutes old" of `deploy/alerts.test.yml`.

**The cost.** None.
