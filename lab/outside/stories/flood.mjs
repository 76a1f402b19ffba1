// Everyone is honest, and the ledgers are odd. Their branches get shorter, they stall and catch up, and then one block holds
// 48,000 deposits, which is more than a hosted node will give in one reply. Some services meet that block with empty disks.
import { eventually, read, rpc } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { HOSTED } from '../play/network.mjs'
import { LEDGERS } from '../play/wire.mjs'

const DEPOSITS = 48_000
const DEEPEST_REORG = 6

export default {
  ashgroveSeconds: 3,
  // A deposit takes 50 characters of a reply, so the flood has 2.3 MiB.
  scenario: HOSTED.replace('max_reply_mib = 10', 'max_reply_mib = 2'),

  async during(stage) {
    const { network, record, users, faults } = stage
    await users.sendWhales()
    await faults.background([['wipe', 'monitor', 3]])
    for (const drop_share of [0, 0.05]) {
      await Promise.all([
        faults.reorg('ashgrove', { depth: DEEPEST_REORG, replace_with: 2, drop_share }),
        faults.reorg('brindle', { depth: 2, replace_with: 1, drop_share }),
      ])
      await seconds(18) // Until Ashgrove has its height again, the next reorg would be deeper than it says.
    }
    await Promise.all(LEDGERS.map((ledger) => faults.halt(ledger, 15, '/catch-up')))
    await seconds(10)

    users.whalesUntil = 0
    record.flood = DEPOSITS
    await floodOneBlock(stage)
    await seconds(15)
    await faults.strike('wipe', 'signer-1 signer-2 signer-3 api-1 monitor', 1)
    const count = async (ledger, side) => (await read(network.named(`monitor/${ledger}`), network.ledgers[ledger], side))[0].count
    const queued = await count('ashgrove', 'outbox')
    await eventually('the flood to be minted', async () => (await count('brindle', 'cursors')) >= queued, 300)
  },
}

/** A leader fills a block only for so long, so a reorg puts the blocks that took the flood into one. */
async function floodOneBlock({ network, faults, errands }) {
  let hashes
  await faults.halt('ashgrove', async () => {
    hashes = await errands.flood(DEPOSITS / errands.wallets.length)
  })
  const node = await network.leader('ashgrove')
  const heightOf = (hash) => eventually('the flood', async () => (await rpc(node, 'eth_getTransactionByHash', hash)).blockNumber)
  const heights = (await Promise.all(hashes.map(heightOf))).map(Number)
  if (new Set(heights).size === 1) return
  await faults.halt('ashgrove', async () => {
    const depth = Number(await rpc(node, 'eth_blockNumber')) - Math.min(...heights) + 1
    if (depth > DEEPEST_REORG) throw new Error(`the flood took ${depth} blocks: this machine is too busy`)
    await faults.reorg('ashgrove', { depth, replace_with: 1 })
  })
}
