# A failover failed a Celery chord

2027-01-09

**Found by** independent testing of the Celery recipe.

**How it showed.** All of a chord's tasks had succeeded, but the chord ended in `ChordError`, and its body never ran.

**Cause.** Celery's setting to retry the storing of a result does not cover the steps that add a result to its chord.

**Fix.** The recipe repeats each of those steps until it is answered. The step in which the last task claims the body now knows its own claim, or its repeat would leave the body to nobody.

**Cost.** A worker waits out an outage there. The recipe now needs Celery 5.7, whose script it extends.

**Test.** `celery_runs_a_chord_s_body_once_whichever_reply_is_lost`.
