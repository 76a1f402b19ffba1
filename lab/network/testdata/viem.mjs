// Uses one node as a web wallet would, with viem as published. Usage: node viem.mjs network.json NODE WALLET
// It prints "reorg" when it wants its deposit reorganised away, and exits 0 if all went as on any EVM chain.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { createPublicClient, createWalletClient, defineChain, erc20Abi, http, parseAbi, slice, webSocket, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const [manifest, nodeName, walletIndex] = process.argv.slice(2)
const { processes, ledgers, wallets } = JSON.parse(readFileSync(manifest, 'utf8'))
const { rpc } = processes.find(({ name }) => name === nodeName)
const { chain_id: id, bridge, token } = ledgers.ashgrove

const abi = parseAbi([
  'function deposit((address recipient, uint256 amount, uint32 lifetime, bytes32 ref) order) payable',
  'event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64 count, uint128 value, uint64 blockNumber, bytes32 hash) previous, bytes28 head, bytes items)',
])
const chain = defineChain({
  id,
  name: 'Ashgrove',
  nativeCurrency: { name: 'coin', symbol: 'COIN', decimals: 18 },
  rpcUrls: { default: { http: [rpc] } },
})
const account = privateKeyToAccount(wallets[walletIndex].private_key)
const wallet = createWalletClient({ account, chain, transport: http() })
const node = createPublicClient({ chain, transport: http(), pollingInterval: 100 })
const socket = createPublicClient({ chain, transport: webSocket(rpc.replace('http', 'ws')) })

async function send(call) {
  const receipt = await node.waitForTransactionReceipt({ hash: await wallet.writeContract(call) })
  assert.equal(receipt.status, 'success')
  return receipt
}

const ours = { address: bridge, abi, eventName: 'Queued', args: { sender: account.address } }
const removed = new Promise((resolve, onError) =>
  socket.watchContractEvent({ ...ours, onError, onLogs: (logs) => logs.filter((log) => log.removed).forEach(resolve) }),
)

const amount = 25_000_000n
await send({ address: token, abi: erc20Abi, functionName: 'approve', args: [bridge, amount] })
const order = { recipient: account.address, amount, lifetime: 0, ref: zeroHash }
const { blockNumber, blockHash, transactionHash } = await send({ address: bridge, abi, functionName: 'deposit', args: [order] })

const logs = await node.getContractEvents({ ...ours, fromBlock: 0n })
const amountOf = (log) => BigInt(slice(log.args.items, 20, 25))
assert.deepEqual(logs.map((log) => [log.transactionHash, amountOf(log)]), [[transactionHash, amount]])

const balanceAt = (blockNumber) =>
  node.readContract({ address: token, abi: erc20Abi, functionName: 'balanceOf', args: [account.address], blockNumber })
assert.equal((await balanceAt(blockNumber - 1n)) - (await balanceAt(blockNumber)), amount)

console.log('reorg', Number(blockNumber))
const log = await removed
assert.deepEqual([log.transactionHash, log.blockHash], [transactionHash, blockHash])
process.exit(0) // the socket would keep it alive
