import { parseId } from '@trestle/sdk'
import { render, type VNode } from 'preact'
import { useEffect, useLayoutEffect, useRef, useState } from 'preact/hooks'
import { type Site, useGovernance, useSite, useStatus } from './data.ts'
import { learnNames } from './format.ts'
import { isHash, type Place, readLocation } from './links.ts'
import { SendPage } from './pages/send.tsx'
import { StatusPage } from './pages/status.tsx'
import { TransactionPage } from './pages/transaction.tsx'
import { TransferPage } from './pages/transfer.tsx'
import { TransfersPage } from './pages/transfers.tsx'
import { Announcements, Banner } from './parts/banner.tsx'
import { Header } from './parts/header.tsx'
import { RouteTabs } from './parts/route-tabs.tsx'
import { Await, Empty, Heading } from './parts/states.tsx'
import { Visit } from './visit.ts'
import { useWallet } from './wallet.ts'

function Root(): VNode {
  return <Await live={useSite()}>{(site) => <App site={site} />}</Await>
}

/**
 * Follows the URL. As a page load would for keyboards and screen readers, a change goes back to the top, unless it was made with a
 * control that has an ID and is still there, such as a filter. `visit` counts the changes.
 */
function usePlace(): Place & { visit: number } {
  const [place, setPlace] = useState(() => ({ ...readLocation(), visit: 0 }))
  const control = useRef<string | undefined>(undefined)
  const first = useRef(location.hash)
  useEffect(() => {
    const follow = (): void => setPlace(({ visit }) => ({ ...readLocation(), visit: visit + 1 }))
    addEventListener('hashchange', () => {
      control.current = document.activeElement?.id ?? ''
      follow()
    })
    const { search } = location
    addEventListener('popstate', () => location.search === search || location.reload())
    if (location.hash !== first.current) follow()
  }, [])
  useLayoutEffect(() => {
    if (control.current === undefined) return
    const kept = document.getElementById(control.current)
    if (kept) return kept.focus()
    document.querySelector('main')?.focus({ preventScroll: true })
    scrollTo(0, 0)
  }, [place])
  return place
}

function App({ site }: { site: Site }): VNode {
  const { page, subject, query, visit } = usePlace()
  const [status, governance, wallet] = [useStatus(), useGovernance(), useWallet()]
  learnNames(site)

  function content(): VNode {
    if (page === 'send' || page === 'redeem') {
      return (
        <SendPage
          key={visit}
          direction={page === 'send' ? 'deposits' : 'payouts'}
          site={site}
          resumed={subject}
          amount={query.get('amount') ?? ''}
          wallet={wallet}
          status={status.data}
        />
      )
    }
    if (page === 'status') return <StatusPage site={site} status={status} governance={governance} />
    if (page === 'transfers') return <TransfersPage search={subject} query={query} />
    const parts = page === 'transfer' && parseId(subject)
    if (parts) return <TransferPage id={subject} parts={parts} />
    if ((page === 'tx' || page === 'paid' || page === 'batch') && isHash(subject)) {
      return <TransactionPage key={`${page}/${subject}`} hash={subject} view={page} query={query} />
    }
    return (
      <>
        <Heading title="No such page" />
        <Empty title="This link leads nowhere">It may have been cut short. Try the search box.</Empty>
      </>
    )
  }

  return (
    <Visit.Provider value={{ site, connection: wallet.connection }}>
      <button type="button" class="skip" onClick={() => document.querySelector('main')?.focus()}>
        Skip to content
      </button>
      <Banner status={status} />
      <Header page={page} wallet={wallet} />
      <main tabIndex={-1}>
        {(page === 'status' || page === 'transfers') && <RouteTabs site={site} />}
        <Announcements status={status.data} governance={page === 'status' ? undefined : governance.data} />
        {content()}
      </main>
      <footer>
        This site holds no keys, and transfers finish without it. <a href={`${site.api[0]}/openapi.json`}>API</a>
      </footer>
    </Visit.Provider>
  )
}

render(<Root />, document.getElementById('app') as HTMLElement)
