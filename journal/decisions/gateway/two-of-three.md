# Two of three write replicas

## Problem

An upload waited for the slowest of four stores and a relay. With each of 2 x 12 nodes paused for 2% of the time, the p99 of image uploads was 91 to 107 ms on a 20 ms link, against a limit of 70.

## Decision

With `directory.write_replicas_per_site = 3`, a volume has three write replicas in the site, of which two confirm an append.

## No append that only one machine knows
