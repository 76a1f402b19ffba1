package admin

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/fsutil"
)

// safeBatch is the file that Safe's Transaction Builder imports. The Safe makes all its calls in one transaction.
type safeBatch struct {
	Version   string `json:"version"`
	ChainID   uint64 `json:"chainId,string"`
	CreatedAt int64  `json:"createdAt"` // Unix milliseconds
	Meta      struct {
		Name        string `json:"name"`
		Description string `json:"description"`
	} `json:"meta"`
	Transactions []safeCall `json:"transactions"`
}

type safeCall struct {
	To    string        `json:"to"` // with its checksum
	Value string        `json:"value"`
	Data  hexutil.Bytes `json:"data"`
}

// writeSafeBatches writes the calls as files that are numbered in the order in which to execute them. A file is for
// one ledger, and holds either calls that can be made now or calls that wait for the timelock.
func (o Options) writeSafeBatches(all []Call) error {
	// SECURITY: the folder must be new, so that nobody signs a file that an earlier command left there.
	if err := os.Mkdir(o.SafeDir, 0o755); err != nil {
		return fmt.Errorf("the Safe's files need a folder that does not exist yet: %w", err)
	}
	o.say("\nImport these into Safe's Transaction Builder, and execute them in this order:")
	now, later := split(all)
	written := 0
	for i, calls := range [][]Call{now, later} {
		for len(calls) > 0 {
			contract, count := calls[0].Contract, 1
			for count < len(calls) && calls[count].Contract == contract {
				count++
			}
			written++
			name := fmt.Sprintf("%d-%s%s", written, contract.Side, [...]string{"", "-after-timelock"}[i])
			if err := o.writeSafeBatch(name, calls[:count]); err != nil {
				return err
			}
			calls = calls[count:]
		}
	}
	return nil
}

func (o Options) writeSafeBatch(name string, calls []Call) error {
	batch := safeBatch{Version: "1.0", ChainID: calls[0].Contract.ChainID, CreatedAt: time.Now().UnixMilli()}
	var summaries []string
	for _, call := range calls {
		batch.Transactions = append(batch.Transactions, safeCall{To: call.To.Hex(), Value: "0", Data: call.Data})
		if summaries = append(summaries, call.Summary); call.MinGas > 0 {
			summaries = append(summaries, fmt.Sprintf("give that call %d gas or more, whatever the estimate is", call.MinGas))
		}
	}
	batch.Meta.Name, batch.Meta.Description = "Trestle "+name, strings.Join(summaries, "; ")
	text, err := json.MarshalIndent(batch, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(o.SafeDir, name+".json")
	o.say("  %s, on chain %d: %s", path, batch.ChainID, batch.Meta.Description)
	return fsutil.WriteNew(path, append(text, '\n'), 0o644)
}
