package supervisor

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// Crash is the end of a process that the supervisor did not end.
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

func lastLines(path string) string {
	const lineCount, byteCount = 3, 4 << 10
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-byteCount, io.SeekEnd) // a shorter file is read from its start
	tail, _ := io.ReadAll(file)
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
