# A directory member's heap grows over 95 minutes

Status: open

- **Found by:** a model's [soak run](../../measurements/soak.md). The live heap went from 50 to 65 MiB, while routes and shard files tripled.
- **Cause:** not found. The run cannot separate a leak from the growth of the state.
- **Test:** none, because there is no deterministic reproduction.
