// Nobody has a key, and many would stop the bridge: a node that lies to the coordinators, a rival that is slow and then hostile,
// the dollar's issuer while the nodes cap fees, and a stranger who stalls the TLS ports of three signers.
import { execFileSync } from 'node:child_process'
import { fileURLToPath } from 'node:url'
import { eventually } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { freePort, NODE_LIES, portOf } from '../play/links.mjs'
import { HOSTED } from '../play/network.mjs'
import { putLiarFirst, startProxies } from '../play/proxies.mjs'

/** Long enough that a siege which stops delivery makes more than one transfer in a hundred late. */
const SIEGE_SECONDS = 36
const RIVALS = { dawdle: ['--pace', '0.2'], trickle: [] }
const WITH_TLS = ['signer-1', 'signer-2', 'signer-3']

const tlsPorts = []
let liar

export default {
  forms: ['plain', 'batched'],
  scenario: HOSTED,

  async before({ network, record, faults }) {
    record.sieges = []
    liar = await putLiarFirst(network, record)
    for (const name of WITH_TLS) tlsPorts.push(await moveToTls(faults, network.named(name)))
  },

  async during(stage) {
    const { network, record, users, faults, say } = stage
    const besiege = async (what, during, bars = false) => {
      say(what)
      const began = Date.now()
      await during()
      record.sieges.push({ what, began, ended: Date.now(), bars })
    }
    await users.sendWhales()
    await faults.background([['kill', 'coordinator-2', 6]])
    for (const lie of NODE_LIES) {
      await liar.order({ lie })
      await besiege(`a node ${lie}`, () => seconds(SIEGE_SECONDS))
    }
    await liar.order({ lie: undefined })
    for (const [mode, flags] of Object.entries(RIVALS)) {
      await besiege(`a rival that is told to ${mode}`, () => faults.impersonate('coordinator-1', ['--mode', mode, ...flags], 50))
    }
    await besiege('the dollar is paused under a fee cap', () => pauseTheDollar(stage), true)
    users.whalesUntil = 0
    await seconds(15)
    await besiege('a stranger stalls three feeds', () => stallFeeds(network))
  },
}

async function moveToTls(faults, signer) {
  const [plain, port] = [portOf(signer.url), await freePort()]
  const request = 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=signer -out cert.pem -keyout key.pem'
  execFileSync('openssl', request.split(' '), { cwd: signer.dir, stdio: 'ignore' })
  await faults.reconfigureSigner(signer.name, (toml) => `${toml.replace(`:${plain}`, `:${port}`)}\n[tls]\ncert_file = "cert.pem"\nkey_file = "key.pem"\n`)
  await startProxies([['tls', plain, port]])
  return port
}

async function pauseTheDollar({ network, sender, users }) {
  const issue = (name) => sender.call('ashgrove', users.issuer, network.ledgers.ashgrove.token, name, [])
  await seconds(10) // Or the pause would hold up the last transfers of the siege before it.
  await issue('pause')
  await seconds(25)
  await issue('unpause')
}

async function stallFeeds(network) {
  const script = fileURLToPath(new URL('../play/stall.mjs', import.meta.url))
  const stall = (port) =>
    new Promise((resolve) => {
      const stranger = network.spawn(process.execPath, [script, port], { stdio: ['ignore', 'pipe', 'inherit'] })
      stranger.on('exit', () => resolve(false)).stdout.on('data', () => resolve(stranger))
    })
  const strangers = await Promise.all(tlsPorts.map((port) => eventually('a machine that is fast enough to stall a feed', () => stall(port), 60)))
  await seconds(SIEGE_SECONDS)
  for (const stranger of strangers) stranger.kill('SIGKILL')
}
