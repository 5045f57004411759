# Less work for each upload

## Problem

After the attempt tokens, an upload of 1,000 bytes still made 124 system calls and 40 context switches on 2 x 4 nodes, and pacing added half a round trip to a clip.

## Changes

| change | why |
|---|---|
| The relay is a store of every volume on a fast disk. | It saves one of four transfers. |
| A relay's receipt waits up to 5 ms for the status that completes the quorum. | Three packets across the link become one. |
| A write replica's path is formatted once. | Each append checks twice that its file is linked. |
| The link's timer stops with the last confirmation. | It woke the gateway after each upload. |
| The pacing of clips fades while they meet no queue or loss. | Only a narrow link needs it. |
| A sender writes its queued records together. | It made one system call for each. |
