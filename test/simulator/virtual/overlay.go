package virtual

import (
	_ "embed" // for runtimeSource
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/test/overlay"
)

// BuildTag goes with AddRuntime.
const BuildTag = "virtual"

const mapsPackage = "internal/runtime/maps"

//go:embed testdata/runtime.go
var runtimeSource string

//go:embed testdata/maps.go
var mapsSource string

func replaceText(file, oldText, newText string) overlay.Mutation {
	return overlay.Mutation{PathPrefix: "runtime/" + file, OldText: oldText, NewText: newText}
}

// insertAfter adds no line, so that stack traces keep their line numbers.
func insertAfter(file, anchor, text string) overlay.Mutation {
	return replaceText(file, anchor, anchor+text)
}

// runtimeCalls connect the standard library to runtimeSource and mapsSource.
var runtimeCalls = []overlay.Mutation{
	insertAfter("runtime2.go", "bubble  *synctestBubble", "; simulatedProcess int32"),
	insertAfter("proc.go", "newg.bubble = callergp.bubble", "; newg.simulatedProcess = callergp.simulatedProcess"),
	insertAfter("proc.go", "func runqput(pp *p, gp *g, next bool) {", "if enqueueSimulated(gp) { return }"),
	replaceText("proc.go", "// Poll network.\n", "if gp := dequeueSimulated(); gp != nil { return gp, false, false }\n"),
	replaceText("synctest.go", "if wasRunning == isRunning &&", "if trackSimulatedStatus(gp, newval, !isRunning); wasRunning == isRunning &&"),
	insertAfter("time.go", "type timer struct {", "simulatedProcess int32"),
	replaceText("time.go", "t.rand = cheaprand()", "t.rand, t.simulatedProcess = uint32(drawSimulatedRandom()), getg().simulatedProcess"),
	insertAfter("time.go", "gp.bubble = bubble", "; gp.simulatedProcess = t.simulatedProcess"),
	replaceText("time.go", "return sec, nsec, 0", "return readSimulatedTime(bubble.now)"),
	insertAfter("rand.go", "func rand() uint64 {", "if getg().bubble != nil { return peekSimulatedRandom() }"),
	replaceText("rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"),
	{PathPrefix: "math/rand/", OldText: "linkname runtime_rand runtime.rand", NewText: "linkname runtime_rand runtime.drawSimulatedRandom"},
	replaceText("time.go", "if gp.preemptStop {", "if gp.preemptStop && gp.bubble == nil {"),
	{PathPrefix: mapsPackage, OldText: "typ.Hasher(", NewText: "hashSimulatedKey(typ, "},
	// A table of keys with one hash cannot be split.
	{PathPrefix: mapsPackage, OldText: "const maxTableCapacity = 1024", NewText: "const maxTableCapacity = 8192"},
	replaceText("select.go", "cheaprandn(", "drawSelectIndex("),
	// A select would start its timers, each of which draws a number, in the order of their channels' addresses.
	replaceText("select.go", "\tblockTimerChan(c)", ""),
	replaceText("select.go", "// wait for someone to wake us up", "for _, index := range pollorder { if c := scases[index].c; c.timer != nil { blockTimerChan(c) } }"),
	insertAfter("sema.go", "func internal_sync_nanotime() int64 {", "if bubble := getg().bubble; bubble != nil { return bubble.now }"),
	// Growing the stacks of short-lived goroutines would take a tenth of the time.
	replaceText("stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"),
	replaceText("stack.go", "if debug.adaptivestackstart == 0 {", "if true {"),
	// All processes share one core and its TLB.
	insertAfter("mem_linux.go", "// Disable huge pages if the GODEBUG for it is set.\n", "sysHugePageOS(v, n)"),
	replaceText("mgc.go", "if poolcleanup != nil {", "if false {"),
}

// curveShortcuts replace the elliptic-curve arithmetic of TLS handshakes. Certificates are still parsed and their names
// and times checked, and records are still encrypted and authenticated.
var curveShortcuts = []overlay.Mutation{
	insertStatement("crypto/ecdsa/ecdsa.go", "func SignASN1(r io.Reader, priv *PrivateKey, hash []byte) ([]byte, error) {",
		"return append(priv.X.Bytes(), hash...), nil"),
	insertStatement("crypto/ecdsa/ecdsa.go", "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {",
		"return string(sig) == string(append(pub.X.Bytes(), hash...))"),
	insertStatement("crypto/ecdh/x25519.go", "func x25519ScalarMult(dst, scalar, point []byte) {",
		"for index := range dst { dst[index] = scalar[index] ^ point[index] }; return"),
}

func insertStatement(path, anchor, statement string) overlay.Mutation {
	return overlay.Mutation{PathPrefix: path, OldText: anchor, NewText: anchor + statement}
}

// AddRuntime adds the changed runtime of the Go installation at goRoot to files.
func AddRuntime(files overlay.Files, goRoot string) error {
	root := filepath.Join(goRoot, "src")
	sources, err := overlay.ReadSources(root, "runtime", "math/rand", mapsPackage, "crypto/ecdsa", "crypto/ecdh")
	if err != nil {
		return err
	}
	files[filepath.Join(root, "runtime/simulation.go")] = runtimeSource
	files[filepath.Join(root, mapsPackage, "simulation.go")] = mapsSource
	return files.AddMutations(root, sources, slices.Concat(runtimeCalls, curveShortcuts))
}
