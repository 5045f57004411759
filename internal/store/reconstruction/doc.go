// Package reconstruction serves degraded reads: the holder of a parity fragment decodes a needle from three other
// fragments and its own.
//
// The fifth fragment is read only if one of the four fails or refuses, if the decoded bytes do not verify, or if the
// last one is later than in 95% of the decodes and than three reads of the decoder's disk. At most 10% of the decodes
// are hedged before 500 ms. Reads beyond decode_memory wait for up to 10 s, or less if they have another source. A
// range above a sixth of decode_memory is decoded 2 MiB at a time.
package reconstruction
