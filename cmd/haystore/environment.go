package main

import "github.com/mipic/haystore/internal/node"

// newEnvironment is alone in this file, because the binary of the fault tests has its own file in its place.
func newEnvironment() node.Environment { return node.NewSystemEnvironment() }
