package virtual

import (
	_ "embed" // for runtimeSource
	"path/filepath"

	"github.com/mipic/haystore/test/overlay"
)

// BuildTag goes with AddRuntime.
const BuildTag = "virtual"

//go:embed testdata/runtime.go
var runtimeSource string

//go:embed testdata/context.go
var contextSource string

func replaceText(file, oldText, newText string) overlay.Mutation {
	return overlay.Mutation{PathPrefix: "runtime/" + file, OldText: oldText, NewText: newText}
}

// insertAfter adds no line, so that stack traces keep their line numbers.
func insertAfter(file, anchor, text string) overlay.Mutation {
	return replaceText(file, anchor, anchor+text)
}

// runtimeCalls connect the standard library to runtimeSource and contextSource.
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
	{PathPrefix: "context/", OldText: "map[canceler]struct{}", NewText: "map[canceler]uint64"},
	{PathPrefix: "context/", OldText: "p.children[child] = struct{}{}", NewText: "p.children[child] = assignChildNumber()"},
	{PathPrefix: "context/", OldText: "for child := range c.children", NewText: "for _, child := range sortChildren(c.children)"},
	replaceText("select.go", "cheaprandn(", "drawSelectIndex("),
	insertAfter("sema.go", "func internal_sync_nanotime() int64 {", "if bubble := getg().bubble; bubble != nil { return bubble.now }"),
	// Growing the stacks of short-lived goroutines would take a tenth of the time.
	replaceText("stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"),
	replaceText("stack.go", "if debug.adaptivestackstart == 0 {", "if true {"),
	replaceText("mgc.go", "if poolcleanup != nil {", "if false {"),
}

// AddRuntime adds the changed runtime of the Go installation at goRoot to files.
func AddRuntime(files overlay.Files, goRoot string) error {
	root := filepath.Join(goRoot, "src")
	sources, err := overlay.ReadSources(root, "runtime", "math/rand", "context")
	if err != nil {
		return err
	}
	files[filepath.Join(root, "runtime/simulation.go")] = runtimeSource
	files[filepath.Join(root, "context/simulation.go")] = contextSource
	return files.AddMutations(root, sources, runtimeCalls)
}
