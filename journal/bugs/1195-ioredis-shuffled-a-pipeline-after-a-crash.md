# ioredis shuffled a pipeline after a crash

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** Forty `RPUSH`es on one key landed in a random order, and each reported success.
- **Cause.** A follower named the dead leader in `MOVED`. ioredis takes redirected commands out of their pipeline, and after a failed connection sends each to a random master.
- **Fix.** A node holds a library's command while the port of the leader that it would name is closed. That alone did not mend stock ioredis, which sees its leader go before the followers do. So a node also waits for 200 ms before it redirects ioredis on old news. A leader can still die just after it was named, so the recipe also sends a pipeline's redirected commands one after another.
- **Test.** `a_follower_holds_a_command_rather_than_name_a_leader_that_has_died`, `a_follower_waits_for_news_of_its_leader_before_it_redirects_ioredis`, `the_ioredis_recipe_keeps_a_pipeline_in_order_that_is_redirected_to_a_dying_node`
- **Cost.** ioredis gets most `MOVED`s 200 ms late. With the recipe, each redirected command of a pipeline takes a round trip. If a firewall rejects a node's connections to a live leader, that node's `MOVED` comes 5 s late.
