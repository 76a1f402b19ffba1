package client_test

import (
	"os"
	"testing"
)

func TestRunExamples(t *testing.T) {
	if os.Getenv("TRESTLE_EXAMPLES") == "" {
		t.Skip("the examples need a network, so lab/e2e starts one and runs this test")
	}
	for range 2 {
		ExampleClient_Pay()
		ExampleClient_SendBatch()
	}
	ExampleClient_Authorize()
	ExampleClient_SubmitBatch()
}
