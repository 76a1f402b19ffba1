// A customer's order has succeeded and been pruned. The same order, which is still in time, is posted again by another partner.
import { brief, control, fresh, main, network, say, sdk, until } from './lib.mjs'

await main(async () => {
  const n = await network({ float: 0 }),
    [g] = n.gateways
  await n.configure((c) => `retention = "${control ? '1h' : '1m'}"\n${c.replace(/^retention = .*\n/m, '')}\n[fees]\ndeposits = { fixed = "2" }\n`)
  const acme = g.as(await n.partner('acme')),
    birch = g.as(await n.partner('birch')),
    to = fresh(),
    before = await n.balance('ashgrove', n.treasury)
  const order = sdk.gatewayOrder(
    await sdk.authorize(n.client(), { account: n.wallet(1), order: sdk.deposit({ to, amount: '100', reference: 'one', fee: '2', feeTo: n.treasury }) }),
  )
  const first = await acme.wait((await acme.pay('one', { order })).id, 90)
  await until(control ? 85 : 180, async () => (await acme.get(first.id)).error?.status === 410, 1)
  const p = await until(30, async () => {
      const r = await birch.pay('two', { order })
      return r.error?.status !== 503 && r
    }),
    again = p.id ? await birch.wait(p.id, 90) : p
  for (const x of [first, again]) say(brief(x), x.account, x.transfer, 'fee_paid', x.fee_paid)
  return [
    again.status === 'succeeded' && !again.reason,
    `the second request is ${brief(again)} with fee_paid ${again.fee_paid}; the recipient has ${await n.balance('brindle', to)}, and the treasury got ${(await n.balance('ashgrove', n.treasury)) - before}`,
  ]
})
