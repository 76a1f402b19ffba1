package sending

import (
	"testing"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestAPayoutScriptThatIsRunAgainAfterATakeoverSeesItsTransfersEnd(t *testing.T) {
	t.Parallel()
	w, paid := takenOver(t)
	c := dialed(t, w.World, enginetest.Served(t, w.Ashgrove))
	for direction, stage := range map[protocol.Direction]transfer.Stage{protocol.Deposits: transfer.Minted, protocol.Payouts: transfer.Released} {
		for text, tx := range paid[direction] {
			order := oldOrder(direction, text)
			got, err := c.Pay(t.Context(), enginetest.Alice, order, following.WaitOptions{Final: true})
			if err != nil || got.Stage != stage || !got.Version1 || !order.SentAs(got, enginetest.Alice.Address(), tx) {
				t.Errorf("%q gave %+v, %v", text, got, err)
			}
		}
	}
}
