// Two partners' orders share a transaction, and the ledger passes over one. Its bridge fee comes back in that transaction, and is booked as spent.
import { brief, control, fresh, main, must, network, say, sdk, second, viem } from './lib.mjs'

await main(async () => {
  const n = await network({ float: 0, homeBlock: '4s', wallets: 4, funds: 0 }),
    [g] = n.gateways
  await n.configure()
  await n.asAdmin('terms', '--fees-gwei', '20000,500000,5000000', '--wait') // those of docs/deploying.md
  const acme = g.as(await n.partner('acme')),
    birch = g.as(await n.partner('birch')),
    [ana, ben] = [n.wallet(1), n.wallet(2)]
  const sign = async (account, amount) => ({
    order: sdk.gatewayOrder(await sdk.authorize(n.client(), { account, order: sdk.deposit({ to: fresh(), amount, reference: 'one' }), validFor: 45 })),
  })
  const [small, large] = [await sign(ana, '10'), await sign(ben, '2000')],
    all = await n.balance('ashgrove', ben.address)
  const nextBlock = async () => {
    const h = await n.rpc('ashgrove', 'eth_blockNumber')
    await must(20, 'a block', async () => h !== (await n.rpc('ashgrove', 'eth_blockNumber')), 0.05)
  }
  await nextBlock()
  const from = second(Date.now() + 1000)
  // Ben spends his dollars on something else, in the block that takes the gateway's transaction.
  if (!control)
    await viem.createWalletClient({ account: ben, transport: viem.http(n.node('ashgrove').rpc) }).sendTransaction({
      to: n.token('ashgrove'),
      chain: null,
      gas: 200000n,
      maxFeePerGas: 10n ** 11n,
      maxPriorityFeePerGas: 5n * 10n ** 10n,
      data: viem.encodeFunctionData({ abi: viem.parseAbi(['function transfer(address,uint256)']), args: [fresh(), BigInt(all * 1e6)] }),
    })
  const [a, b] = await Promise.all([acme.pay('one', small), birch.pay('one', large)]),
    ends = [await acme.wait(a.id, 90), await birch.wait(b.id, 120)]
  say("acme's order:", brief(ends[0]), "| birch's:", brief(ends[1]))
  if (ends[0].status !== 'succeeded') throw new Error("acme's order did not succeed")
  const to = second(Date.now() + 1000),
    whole = await g.owner.final(from, to),
    own = await acme.final(from, to),
    [gas] = whole.ashgrove.gas,
    gwei = (w) => Number(BigInt(w ?? 0) / 10n ** 9n)
  const spent = BigInt(gas.opening_wei) - BigInt(gas.closing_wei) - BigInt(gas.gas_wei)
  say(
    "the treasury's balance fell by its gas and",
    gwei(spent),
    'gwei | fees_wei:',
    gwei(gas.fees_wei),
    'gwei | outside_wei:',
    gwei(gas.outside_wei),
    'gwei | missing:',
    whole.missing,
  )
  return [
    BigInt(gas.fees_wei) !== spent,
    `the treasury paid ${gwei(spent)} gwei in fees, and the final statement says ${gwei(gas.fees_wei)}; acme's one order, whose fee is 20000, is charged ${gwei(own.sponsored_deposits.fees_wei)}`,
  ]
})
