# Silent writes were dropped for good

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** A client wrote under `CLIENT REPLY OFF` while the lead was away. After the lead had returned, the node applied none of its writes.
- **Cause.** A refusal stood until the client had followed a redirection, which this client never saw.
- **Fix.** A refusal that the client was not told ends with its batch, since nothing is sent again for it. A client that falls silent behind a refusal that it was told is disconnected after a second.
- **Cost.** None is known.
- **Tests.** `a_client_that_wants_no_replies_is_served_as_soon_as_the_lead_is_back` and `a_client_that_wants_no_replies_behind_a_refusal_is_disconnected`.
