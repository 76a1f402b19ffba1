package supervisor

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

// Crash is the end of a process that the supervisor did not end, or that panicked or reported a data race as it ended.
type Crash struct {
	Name    string
	Status  string
	LogFile string
	// LastWords are the last few lines of the log, where a program says why it gave up.
	LastWords string
}

func (c Crash) Error() string {
	return fmt.Sprintf("%s stopped (%s); %s ends with:\n    %s",
		c.Name, c.Status, c.LogFile, strings.ReplaceAll(c.LastWords, "\n", "\n    "))
}

// isFault reports whether a Go program exited as it does after a panic, or after a report of the race detector.
func isFault(state *os.ProcessState) bool { return state.ExitCode() == 2 || state.ExitCode() == 66 }

var faultReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// lastWords returns the last lines of a log or, after a fault, the first lines of the report.
func lastWords(path string, fault bool) string {
	const lastLines, reportLines, byteCount = 3, 40, 1 << 20
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-byteCount, io.SeekEnd) // a shorter file is read from its start
	tail, _ := io.ReadAll(file)
	if reports := faultReport.FindAllIndex(tail, -1); fault && len(reports) > 0 {
		lines := strings.Split(strings.TrimSpace(string(tail[reports[len(reports)-1][0]:])), "\n")
		return strings.Join(lines[:min(len(lines), reportLines)], "\n")
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return strings.Join(lines[max(0, len(lines)-lastLines):], "\n")
}
