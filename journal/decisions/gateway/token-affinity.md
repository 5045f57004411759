# Upload tokens behind a balancer

**Problem.** A [token](upload-tokens.md) names one process. Behind a balancer over several gateways, a first attempt rarely returned there, so the Go client suspended its tokens and used registers. Most production traffic arrives that way.

**Decision.** The client gives each concurrent upload a *slot*: a random `Haystore-Affinity` and the latest token that it got. Both balancers hash that header consistently. Safety does not depend on the routing:
a misrouted first attempt [claims](first-attempt-claims.md) itself at the named process, and uses the register.

| option | why not |
|---|---|
| a token that any gateway may use | Two gateways could both skip the register, and a retry would not know whom to ask. |
| the receiving gateway reports the key to the named process | One more call for each upload, and that process's crash loses the pointer to the needle. |
| the balancer routes by the node's name in the token | nginx would need an upstream for each name, and cannot repeat a streamed body elsewhere if that gateway is down. A client would also stay with one gateway. |
| the balancer hashes the idempotency key | The client cannot tell which token belongs to a key, and a retry would return to the paused gateway. |
| a fixed number of slots for each URL | A client with 192 direct URLs or few uploads would pay a register for most of them. |

One client with 16 concurrent `Put`s sent 2,000 uploads to three gateways, once through each configuration. These are counts, from `token_uploads_total`:

| | without the hash rule | with it |
|---|---|---|
| uploads that skipped the register, with the two balancers | 47 and 180 | 1,984 and 1,984 |
| misrouted first attempts | 88 and 217 | 0 and 0 |

The other 16 fetched the slots' first tokens. None of the misrouted ones left a retry record.

**Cost.** These uploads lose HAProxy's `leastconn`. A slow gateway holds its slots longer, and so still gets fewer, and a hedge drops its slot. Few slots spread unevenly: those 16 gave the gateways 129, 867 and 988 uploads in one run.
200 affinities gave four gateways 48 to 53 each in nginx.
