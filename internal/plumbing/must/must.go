// Package must stops a test or a simulation at an error that it does not expect. The product must not import it.
package must

// Do panics on an error.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns the value, or panics on an error.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

// test is the part of testing.TB that NoError needs, so that the lab's program does not link the testing package.
type test interface {
	Helper()
	Fatal(args ...any)
}

// NoError ends the test on an error.
func NoError(t test, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
