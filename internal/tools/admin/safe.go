package admin

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

// safeBatch is the file that Safe's Transaction Builder imports.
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

// writeSafeBatches writes a file for each command, numbered in the order in which to execute them.
func (o Options) writeSafeBatches(p prepared) error {
	// SECURITY: the folder must be new, so that nobody signs a file that an earlier command left there.
	if err := os.Mkdir(o.SafeDir, 0o755); err != nil {
		return fmt.Errorf("the Safe's files need a folder that does not exist yet: %w", err)
	}
	o.say("\nImport these into Safe's Transaction Builder, and execute them in this order:")
	written := 0
	for i, commands := range p.stages {
		for _, c := range commands {
			written++
			name := fmt.Sprintf("%d-%s%s", written, c.contract().ledgerName(), [...]string{"", "-after-timelock"}[i])
			if err := o.writeSafeBatch(name, c, p.expires); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o Options) writeSafeBatch(name string, c command, expires uint64) error {
	to, data := c.encode(expires)
	batch := safeBatch{
		Version: "1.0", ChainID: c.contract().ChainID, CreatedAt: time.Now().UnixMilli(),
		Transactions: []safeCall{{To: to.Hex(), Value: "0", Data: data}},
	}
	description := c.summary()
	if c.minGas() > 0 {
		description += fmt.Sprintf("; give that call %d gas or more, whatever the estimate is", c.minGas())
	}
	batch.Meta.Name, batch.Meta.Description = "Trestle "+name, description
	text, err := json.MarshalIndent(batch, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(o.SafeDir, name+".json")
	o.say("  %s, for %s on chain %d: %s", path, c.sender(), batch.ChainID, batch.Meta.Description)
	return fsutil.WriteNew(path, append(text, '\n'), 0o644)
}
