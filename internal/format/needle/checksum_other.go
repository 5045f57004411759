//go:build !amd64

package needle

func updateWithVectors(checksum uint32, data []byte) (_ uint32, rest []byte) { return checksum, data }
