//go:build known

// Package known shows the open bugs that take a whole network. Each script exits 1 while its fault shows, 0 once it does not, and 2 if
// it broke. CONTROL=1 leaves its trigger out. When a bug is fixed, its case moves to an ordinary test.
package known

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
)

const (
	shows                  = "the fault shows"
	atOnce, portsPerScript = 4, 600
)

var (
	basePort = flag.Int("base-port", 29_200, "the first of the scripts' ports")
	places   = make(chan int, atOnce)
)

func init() {
	for place := range atOnce {
		places <- place
	}
}

func play(t *testing.T, script string, args ...string) error {
	t.Parallel()
	place := <-places
	defer func() { places <- place }()
	command := exec.CommandContext(t.Context(), "node", append([]string{filepath.Join("lab/known", script)}, args...)...)
	command.Dir, command.Env = "../..", append(os.Environ(), fmt.Sprint("BASE_PORT=", *basePort+place*portsPerScript))
	output, err := command.CombinedOutput()
	if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == 1 {
		return fmt.Errorf("%s: %s", shows, output)
	} else if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func TestTheAPIHasTheFeeOfABurnInTheSeriesWindow(t *testing.T) {
	knownbug.Expect(t, "purse-11", shows, play(t, "clients/cases.mjs", "11"))
}

func TestAnOrderThatSomebodyElseSubmitsIsInTheStatement(t *testing.T) {
	knownbug.Expect(t, "booth-3", shows, play(t, "gateway/booth-3.mjs"))
}

func TestAFinalStatementStaysWhenAFilledDepositComesBack(t *testing.T) {
	knownbug.Expect(t, "booth-14", shows, play(t, "gateway/booth-14.mjs"))
}

func TestAFastDepositToTheTreasuryIsBookedAsItArrives(t *testing.T) {
	knownbug.Expect(t, "booth-8", shows, play(t, "gateway/booth-8.mjs"))
}

func TestAStatementHasOnlyTheBridgeFeesThatWerePaid(t *testing.T) {
	knownbug.Expect(t, "kiosk-6", shows, play(t, "gateway/kiosk-6.mjs"))
}

func TestOneOrderSucceedsForOnePartnerPastTheRetention(t *testing.T) {
	knownbug.Expect(t, "kiosk-7", shows, play(t, "gateway/kiosk-7.mjs"))
}

func TestAQuietPartnerHasMissedNoEvent(t *testing.T) {
	knownbug.Expect(t, "booth-4", shows, play(t, "gateway/booth-4.mjs"))
}

func TestAnOnwardTransfersFinalEventNamesItsFirstLeg(t *testing.T) {
	knownbug.Expect(t, "purse-12", shows, play(t, "clients/cases.mjs", "12"))
}

func TestAListByStageHasItsOnwardTransfers(t *testing.T) {
	knownbug.Expect(t, "purse-15", shows, play(t, "clients/cases.mjs", "15"))
}

func TestAnExportHasAnOnwardTransferWhoseSecondLegIsPruned(t *testing.T) {
	knownbug.Expect(t, "purse-22", shows, play(t, "clients/cases.mjs", "22"))
}

func TestASenderHearsTheEndOfAnOnwardTransferWithAnotherRefundAddress(t *testing.T) {
	knownbug.Expect(t, "purse-18", shows, play(t, "clients/cases.mjs", "18"))
}

func TestTheSDKLeavesAReplicaThatCannotSeeTheSecondRoute(t *testing.T) {
	knownbug.Expect(t, "purse-14", shows, play(t, "clients/cases.mjs", "14"))
}

func TestAClientOfOneRouteKeepsOtherLedgersHeightsApart(t *testing.T) {
	knownbug.Expect(t, "purse-13", shows, play(t, "clients/cases.mjs", "13"))
}

func TestAClientFindsTheIDThatItsPaymentReturned(t *testing.T) {
	knownbug.Expect(t, "purse-19", shows, play(t, "clients/cases.mjs", "19"))
}

func TestAPrunedFillIsFinal(t *testing.T) {
	knownbug.Expect(t, "dash-7", shows, play(t, "fills/dash-7.mjs"))
}

func TestAHaltedLedgerLeavesTheServicesTheirPods(t *testing.T) {
	knownbug.Expect(t, "wild-9", shows, play(t, "charts/endpoints.mjs"))
}
