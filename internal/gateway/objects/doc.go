// Package objects stores, reads and deletes objects, whatever protocol the client speaks. It maps objects to needles,
// and bounds the memory and the appends that requests use.
//
// # Objects with parts
//
// For an object with parts, the gateway asks the stores of each part whether two in each site still hold it, without a
// tombstone or an upload fence. It asks before it appends the manifest, so that it can append a lost part again, and
// once more afterwards. In between, both directories commit that the manifest's volume is at least that long. If a part
// is lost meanwhile, the gateway deletes the manifest and repeats these steps, up to three times. A part that has moved
// is confirmed by its new holders: all of them, if it is in a stripe. A store of the other site that is silent for a
// second is also asked through two nodes of that site.
package objects
