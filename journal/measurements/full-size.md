# The main job on 2 x 500 nodes

## Questions

One machine cannot answer these, because its nodes share cores, pause together and never wait for a network.

1. Where does version 6 saturate on 200 machines, beside the release on the same machines, and what limits it?
2. How much of a small cluster's goodput does each machine keep?
3. Do three write replicas shorten the uploads' tail on machines that are really noisy, and what do they cost?
4. What do a killed leader, a paused machine, a cut rack and a dark site cost at 70% of the capacity?

The scripts are first rehearsed on 12 machines, which are also the small cluster of question 2.
