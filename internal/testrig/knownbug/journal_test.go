package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

var repository = os.DirFS("../../..")

// entry is the head of a file in journal/bugs.
type entry struct{ status, command string }

func entries(t *testing.T) map[string]entry {
	head, all := regexp.MustCompile(`^Status: (.+)\nTest: (.+)\n`), map[string]entry{}
	for _, file := range must.Get(fs.Glob(repository, "journal/bugs/*.md")) {
		if found := head.FindStringSubmatch(read(file)); found == nil {
			t.Errorf("%s does not begin with the lines Status and Test", file)
		} else {
			all[strings.TrimSuffix(path.Base(file), ".md")] = entry{found[1], found[2]}
		}
	}
	return all
}

func read(file string) string { return string(must.Get(fs.ReadFile(repository, file))) }

// captures returns the first group of each match.
func captures(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestTheReadmeListsExactlyTheOpenBugs(t *testing.T) {
	all := entries(t)
	maps.DeleteFunc(all, func(_ string, e entry) bool { return e.status != "open" })
	_, section, _ := strings.Cut(read("README.md"), "\n## Known issues\n")
	listed := captures(regexp.MustCompile(`\(journal/bugs/([\w-]+)\.md\)`), section)
	slices.Sort(listed)
	if open := slices.Sorted(maps.Keys(all)); !slices.Equal(listed, open) {
		t.Errorf("the README's known issues list %v, and journal/bugs has %v open", listed, open)
	}
	for id, e := range all {
		expects := regexp.MustCompile(`knownbug\.Expect\([\w.]+, "` + id + `"`)
		if !slices.ContainsFunc(goFolders(e.command), func(folder string) bool { return expects.MatchString(sourcesIn(folder, "_test.go")) }) {
			t.Errorf("%s is open, and no test in the packages that it names is expected to fail for it", id)
		}
	}
}

var (
	separator = regexp.MustCompile(`&&|;`)
	selection = regexp.MustCompile(`(?:-run|--match-test)[ =]'?([^' /]+)`) // It leaves out the names of subtests.
	word      = regexp.MustCompile(`\w+`)
	goPackage = regexp.MustCompile(` \./(\S*)`)
	testName  = regexp.MustCompile(`(?m)^(?:func|\s+function) ((?:Test|Fuzz|Example|test|invariant)\w*)\(`)
)

func TestEveryEntryNamesTestsThatExist(t *testing.T) {
	namesIn := map[string][]string{"contracts/test/...": captures(testName, sourcesIn("contracts/test/...", ".sol"))}
	for id, e := range entries(t) {
		for _, command := range separator.Split(e.command, -1) {
			folders := goFolders(command)
			if strings.Contains(command, "forge test") {
				folders = []string{"contracts/test/..."}
			}
			var names []string
			for _, folder := range folders {
				if namesIn[folder] == nil {
					namesIn[folder] = captures(testName, sourcesIn(folder, "_test.go"))
				}
				names = append(names, namesIn[folder]...)
			}
			for _, pattern := range captures(selection, command) {
				if missing := unmatched(pattern, names); missing != "" {
					t.Errorf("journal/bugs/%s.md names %s, which is no test in %v", id, missing, folders)
				}
			}
		}
	}
}

// unmatched returns a pattern, or one of its alternatives, if none of some names has it.
func unmatched(pattern string, names []string) string {
	for _, part := range append(word.FindAllString(pattern, -1), pattern) {
		if !slices.ContainsFunc(names, regexp.MustCompile(part).MatchString) {
			return part
		}
	}
	return ""
}

// goFolders returns the packages that a command gives to go test.
func goFolders(command string) []string {
	folders := captures(goPackage, command)
	for i := 0; i < len(folders) && strings.Contains(command, "-C lab"); i++ {
		folders[i] = path.Join("lab", folders[i])
	}
	return folders
}

// sourcesIn joins the files of a folder that have a suffix, and those below it if its name ends with three dots.
func sourcesIn(folder, suffix string) string {
	folder, isDeep := strings.CutSuffix(folder, "...")
	folder = path.Clean(folder)
	var all strings.Builder
	_ = fs.WalkDir(repository, folder, func(file string, found fs.DirEntry, err error) error { // A folder that is gone has no tests.
		if err == nil && found.IsDir() && file != folder && !isDeep {
			return fs.SkipDir
		} else if err == nil && strings.HasSuffix(file, suffix) {
			all.WriteString(read(file))
		}
		return err
	})
	return all.String()
}
