package tooltest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

const root = "../../.."

// freshApt stands in for apt-get on a machine that has no package lists until they are updated.
const freshApt = `#!/bin/sh
case " $* " in
*" update "*) touch "$MARKS/updated" ;;
*) [ -e "$MARKS/updated" ] || { echo "E: Unable to locate package" >&2; exit 100; }
   touch "$MARKS/fetched" ;;
esac
`

func TestToolsAreFetchedOnAMachineWithoutPackageLists(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has apt-get")
	}
	for script, args := range map[string][]string{"install-tool": {filepath.Join(t.TempDir(), "absent-tool"), "formula", "package"}, "prerequisites": nil} {
		t.Run(script, func(t *testing.T) {
			marks := t.TempDir()
			for name, text := range map[string]string{
				"apt-get": freshApt,
				"dpkg":    "#!/bin/sh\nmkdir -p usr/bin && touch usr/bin/absent-tool\n",
				"npm":     "#!/bin/sh\n", "node": "#!/bin/sh\n", "cc": "#!/bin/sh\n",
			} {
				must.NoError(t, os.WriteFile(filepath.Join(marks, name), []byte(text), 0o700)) //nolint:gosec // They are programs.
			}
			command := exec.CommandContext(t.Context(), filepath.Join(root, "scripts", script), args...)
			command.Env = append(os.Environ(), "PATH="+marks+":"+os.Getenv("PATH"), "MARKS="+marks, "CHROMIUM=absent-browser")
			output, err := command.CombinedOutput()
			if script == "prerequisites" && os.Geteuid() != 0 {
				if !strings.Contains(string(output), "sudo apt-get update && sudo apt-get install") {
					t.Errorf("it does not say how to install what is missing:\n%s", output)
				}
				return
			}
			if _, missing := os.Stat(filepath.Join(marks, "fetched")); err != nil || missing != nil {
				t.Errorf("it fetched nothing: %v\n%s", err, output)
			}
		})
	}
}

// `go test ./...` must pass on a fresh clone with Go alone, so a test that needs npm's packages belongs in the lab.
// It may use thirdparty.ForTest, which skips it without them.
func TestNoTestOfTheProductNeedsNpm(t *testing.T) {
	needsNpm := regexp.MustCompile(`"(npm|npx|node_modules[^"]*|[^"]*scripts/(forge|cast|anvil))"|Command\w*\(.*"(node|make)"|thirdparty\.Load\(`)
	repository := os.DirFS(root)
	for _, folder := range []string{"client", "cmd", "internal", "protocol", "transfer", "web"} {
		must.NoError(t, fs.WalkDir(repository, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasPrefix(path, "internal/testrig/tooltest/") || path == "internal/testrig/thirdparty/thirdparty.go" {
				return err
			}
			text, err := fs.ReadFile(repository, path)
			if found := needsNpm.Find(text); found != nil {
				t.Errorf("%s uses %s", path, found)
			}
			return err
		}))
	}
}
