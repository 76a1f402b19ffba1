import { answer, type Direction, describe, fromUnits, type Schemas, shareOf, toUnits } from '@trestle/sdk'
import type { ComponentChildren } from 'preact'
import { api, type Live, type Site, useLive } from '../data.ts'
import { dollars, duration, ledgerNames, ledgers, percentOf, roughDollars, routeName, shorten } from '../format.ts'
import { Changes } from '../parts/changes.tsx'
import { Chart, type Series } from '../parts/chart.tsx'
import { Contracts } from '../parts/contracts.tsx'
import { Await, Badge, Empty, Fact, Heading, Notice, type Tone } from '../parts/states.tsx'

const directions: Direction[] = ['deposits', 'payouts']
const everyMs = 3000
/** 99% of transfers should arrive within this many seconds, so a signer that is further behind does not help. */
const worstLag = 30

type Props = { site: Site; status: Live<Schemas['Status']>; governance: Live<Schemas['Governance']> }

export function StatusPage({ site, status, governance }: Props) {
  const deployment = useLive(() => answer(api.GET('/v1/deployment')), { key: 'deployment', everyMs })
  const reserves = useLive(() => answer(api.GET('/v1/reserves')), { key: 'reserves', everyMs })
  const latency = useLive(() => answer(api.GET('/v1/latency')), { key: 'latency', everyMs })
  const caps = useLive(() => answer(api.GET('/v1/caps')), { key: 'caps', everyMs })
  const signers = useLive(() => answer(api.GET('/v1/signers')), { key: 'signers', everyMs })
  const [tone, text] = verdict(status, reserves)
  const ratio = reserves.data?.now.ratio
  const waited = status.data?.oldest_waiting_s ?? 0
  return (
    <>
      <Heading title="Bridge status">Read from both ledgers and the signers' public feeds, every few seconds.</Heading>
      <Notice tone={tone}>
        <strong>{text}</strong>
        {waited >= 1 && <small> The oldest final transfer has waited {duration(waited)}.</small>}
      </Notice>
      <Await live={reserves}>{({ now }) => <Books now={now} />}</Await>
      <div class="panels">
        <Panel title="Scheduled changes" about="Privileged changes wait for a public timelock, and the guardian can cancel them.">
          <Await live={governance}>{(data) => <Changes governance={data} />}</Await>
        </Panel>
        <Panel
          title="Backing against supply"
          about={`The Escrow must hold at least ${ratio ? `${percentOf(ratio)} of what` : 'as much as'} has been issued on ${ledgerNames.brindle}.`}
        >
          <Await live={reserves}>{(data) => <Reserves {...data} />}</Await>
        </Panel>
        <Panel title="Time to deliver" about="From final to delivered: the 99th percentile of each minute.">
          <Await live={latency}>{(data) => <Latency {...data} />}</Await>
        </Panel>
        <Panel title="Signers" about="How far each operator is behind the ledger that it watches.">
          <Await live={signers}>{(data) => <Signers {...data} />}</Await>
        </Panel>
        <Panel title="Caps" about="The most that can cross. Past a cap, transfers wait for it to refill.">
          <Await live={caps}>{(data) => directions.map((each) => <Caps key={each} direction={each} use={data[each]} />)}</Await>
        </Panel>
        {ledgers.map((each) => (
          <Panel
            key={each}
            title={`Contracts on ${ledgerNames[each]}`}
            about="The bridge can move to a new contract. The money stays where it is."
          >
            <Await live={deployment}>
              {(data) => <Contracts ledger={each} site={site} deployment={data} isOpen={status.data?.[each].phase === 'open'} />}
            </Await>
          </Panel>
        ))}
      </div>
    </>
  )
}

/** Reports that all is well only when fresh responses say so. */
function verdict(status: Live<Schemas['Status']>, reserves: Live<Schemas['Reserves']>): [Tone, string] {
  const error = status.error ?? reserves.error
  const isCurrent = status.error === undefined && !status.data?.behind
  if (status.data?.paused && isCurrent) return ['bad', 'Paused. Transfers wait until the bridge resumes.']
  if (status.data?.health === 'stalled' && status.error === undefined) return ['bad', `Stalled. ${status.data.explanation}`]
  if (error !== undefined) return ['warn', `Not known. ${describe(error)}`]
  if (!status.data || !reserves.data) return ['busy', 'Checking…']
  if (status.data.behind || reserves.data.as_of.behind) return ['warn', 'Not known. This site is behind the ledgers.']

  const { backing, supply, in_flight, unmatched, ratio } = reserves.data.now
  if (toUnits(unmatched) > 0n) return ['bad', `${dollars(unmatched)} has been delivered that no transfer accounts for.`]
  const isOpen = status.data.ashgrove.phase !== 'waiting' && status.data.brindle.phase !== 'waiting'
  if (!isOpen) return ['warn', 'Not open yet. The previous bridge has not handed over.']
  const needed = shareOf(fromUnits(toUnits(supply) + toUnits(in_flight)), ratio)
  if (toUnits(backing) < toUnits(needed)) return ['bad', 'The backing is less than it has to cover.']
  if (status.data.winding_down) {
    return ['warn', ratio ? `Winding down. The backing covers ${percentOf(ratio)} of every claim.` : 'Winding down.']
  }

  const { health, explanation } = status.data
  return health === 'ok' ? ['good', `Open and fully backed. ${explanation}`] : ['warn', `Degraded. ${explanation}`]
}

function Panel({ title, about, children }: { title: string; about: string; children: ComponentChildren }) {
  return (
    <section class="card" aria-label={title}>
      <h2>{title}</h2>
      <p class="about">{about}</p>
      {children}
    </section>
  )
}

function Books({ now }: { now: Schemas['Reserve'] }) {
  return (
    <dl class="books">
      <Fact label={`Backing on ${ledgerNames.ashgrove}`}>
        {dollars(now.backing)}
        <small>{toUnits(now.owed) > 0n ? `${dollars(now.held)} held` : 'What is held'}, less what is owed to payees</small>
      </Fact>
      <Fact label={`Supply on ${ledgerNames.brindle}`}>
        {dollars(now.supply)}
        <small>Tokens in circulation</small>
      </Fact>
      <Fact label="On its way">
        {dollars(now.in_flight)}
        <small>Sent, and not yet delivered</small>
      </Fact>
      <Fact label="Owed to payees">
        {dollars(now.owed)}
        <small>Payouts that the dollar refused</small>
      </Fact>
    </dl>
  )
}

function Reserves({ now, history }: Schemas['Reserves']) {
  const line = (field: 'backing' | 'supply'): Series['points'] =>
    [...history, now].map((sample) => [Date.parse(sample.time), Number(sample[field])])
  const series = [
    { name: 'Backing', style: 'first', points: line('backing') },
    { name: 'Supply', style: 'second', points: line('supply') },
  ]
  return <Chart label="Backing and supply" series={series} format={roughDollars} />
}

function Latency(latency: Schemas['Latency']) {
  if (directions.every((each) => latency[each].length === 0)) {
    const hadAny = directions.some((each) => latency.unwatched[each].length > 0)
    return (
      <Empty title={hadAny ? 'Recent deliveries could not be timed' : 'No deliveries in the last hour'} icon="forward">
        The next one will be timed here.
      </Empty>
    )
  }
  const series = directions.map(
    (each, index): Series => ({
      name: routeName(each),
      style: index === 0 ? 'first' : 'second',
      points: latency[each].map(({ time, p99_s }) => [Date.parse(time), p99_s]),
    }),
  )
  return <Chart label="Seconds to deliver" series={series} format={(seconds) => `${seconds} s`} dotted />
}

function Caps({ direction, use }: { direction: Direction; use: Schemas['CapUse'] }) {
  const meter = (name: string, cap: string, left: string) => {
    const used = Number(cap) - Number(left)
    return (
      <label class="gauge">
        <span>{name}</span>
        <small>
          {roughDollars(used)} of {roughDollars(cap)}
        </small>
        <progress class={used > 0.8 * Number(cap) ? 'warn' : ''} value={used} max={cap} />
      </label>
    )
  }
  return (
    <div class="caps">
      <h3>{routeName(direction)}</h3>
      {meter('Last 24 hours', use.daily_cap, use.daily_left)}
      {meter(`Burst, refilled in ${duration(use.refill_s)}`, use.burst_cap, use.burst_left)}
    </div>
  )
}

const stateNames = { abstaining: 'Abstaining', halted: 'Halted', unreachable: 'Unreachable', invalid: 'Bad signature' }

function Signers({ signers }: Schemas['Signers']) {
  return (
    <table class="signers">
      <thead>
        <tr>
          <th scope="col">Signer</th>
          <th scope="col">{ledgerNames.ashgrove}</th>
          <th scope="col">{ledgerNames.brindle}</th>
        </tr>
      </thead>
      <tbody>
        {signers.map((signer) => (
          <tr key={signer.name}>
            <th scope="row">
              {signer.name} <small>{signer.address && shorten(signer.address)}</small>
            </th>
            {directions.map((each) => {
              const { state, reason, lag_s } = signer[each]
              return (
                <td key={each}>
                  {state === 'signing' ? (
                    <label class="lag">
                      <progress class={lag_s > worstLag / 2 ? 'warn' : ''} value={lag_s} max={worstLag} /> {duration(lag_s)}
                    </label>
                  ) : (
                    <>
                      <Badge tone={state === 'abstaining' ? 'warn' : 'bad'}>{stateNames[state]}</Badge>
                      <small>{reason}</small>
                    </>
                  )}
                </td>
              )
            })}
          </tr>
        ))}
      </tbody>
    </table>
  )
}
