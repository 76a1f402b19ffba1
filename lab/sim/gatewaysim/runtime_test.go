package gatewaysim_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

// edit replaces a text that a file must have exactly once.
type edit struct{ file, right, wrong string }

// serial has a goroutine run until it blocks, and lets the fake clock move while one waits for a mutex, as those of a frozen process do.
var serial = []edit{
	{"runtime/proc.go", "if retake(now) != 0 {", "if false {"},
	{"runtime/runtime2.go", "\twaitReasonSyncCondWait:          true,", "waitReasonSyncCondWait: true, waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
}

// repeatable takes the machine's randomness and its clock out of maps, selects, timers, mutexes and the scheduler.
var repeatable = []edit{
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if b := getg().bubble; b != nil { b.draws += 0x9e3779b97f4a7c15; x := (b.draws ^ b.draws>>30) * 0xbf58476d1ce4e5b9; x = (x ^ x>>27) * 0x94d049bb133111eb; return x ^ x>>31 }"},
	{"runtime/synctest.go", "type synctestBubble struct {", "type synctestBubble struct { draws uint64"},
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{1})"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	{"runtime/proc.go", "if pp.schedtick%61 == 0 && !sched.runq.empty() {", "if false {"},
}

// ordered cancels a context's children in the order of their making. Their map goes by their addresses, which vary with the threads that Go has started.
var ordered = []edit{
	{"context/context.go", "import (", "import (\"maps\"; \"slices\""},
	{"context/context.go", "children map[canceler]struct{}", "made int; children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.made++; p.children[child] = p.made"},
	{"context/context.go", "for child := range c.children {", "for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
}

// slowLoops lets a run give the polling of its processes a least interval, through their contexts.
var slowLoops = []edit{
	{loops, "var reported time.Time", "var reported time.Time; if least, is := ctx.Value(time.Duration(0)).(time.Duration); is { interval = max(interval, least) }"},
	{loops, "if duration <= 0 {", "if least, is := ctx.Value(time.Duration(0)).(time.Duration); is && duration >= time.Second/10 { duration = max(duration, least) } else if duration <= 0 {"},
}

// rawRequests passes a request for a method by its name to node.AskRaw. The product makes those only of nodes that it has dialled.
var rawRequests = edit{
	"internal/chain/ethrpc/quorum_read.go", `return none, fmt.Errorf("%s: %w", method, errors.ErrUnsupported)`,
	"err := node.Client.(interface{ AskRaw(context.Context, any, string, ...any) error }).AskRaw(ctx, &none, method, args...); _, _ = fmt.Sprint, errors.New; return none, err",
}

const loops = "internal/plumbing/service/loop.go"

// build compiles this package's tests on a runtime with those edits, and with any of the product. It changes no file: the edits
// go through the compiler's -overlay.
func build(t *testing.T, ofProduct ...edit) player {
	folder := t.TempDir()
	goroot := strings.TrimSpace(string(must.Get(exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output())))
	sources := edited(t, filepath.Join(goroot, "src"), slices.Concat(serial, repeatable, ordered))
	maps.Copy(sources, edited(t, productRoot, slices.Concat(ofProduct, slowLoops, []edit{rawRequests})))
	for path, source := range maps.Clone(sources) {
		if strings.Contains(source, "isPlanted(") {
			sources[filepath.Join(filepath.Dir(path), "planted.go")] = "package " + filepath.Base(filepath.Dir(path)) + plantedSwitch
		}
	}
	replaced := map[string]string{}
	for path, source := range sources {
		replaced[path] = filepath.Join(folder, fmt.Sprint(len(replaced), ".go"))
		must.NoError(t, os.WriteFile(replaced[path], []byte(source), 0o600))
	}
	overlay, program := filepath.Join(folder, "overlay.json"), filepath.Join(folder, "player")
	must.NoError(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return player{program: program}
}

const plantedSwitch = `; import ("os"; "strings"); func isPlanted(name string) bool { return strings.Contains(os.Getenv("PLANTED"), name) }`

const productRoot = "../../.."

// edited returns the new content of each file, by its absolute path.
func edited(t *testing.T, root string, edits []edit) map[string]string {
	sources := map[string]string{}
	for _, e := range edits {
		path := must.Get(filepath.Abs(filepath.Join(root, e.file)))
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			must.NoError(t, err)
			sources[path] = string(source)
		}
		if strings.Count(sources[path], e.right) != 1 {
			t.Fatalf("%s should have this once, or else the edit must be made anew: %s", path, e.right)
		}
		sources[path] = strings.Replace(sources[path], e.right, e.wrong, 1)
	}
	return sources
}
