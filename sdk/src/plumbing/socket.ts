import { BaseError, type EIP1193RequestFn, type FallbackTransport, RpcRequestError, type Transport, withTimeout } from 'viem'
import { getWebSocketRpcClient } from 'viem/utils'

type Opened = ReturnType<Transport>
type Connection = Awaited<ReturnType<typeof getWebSocketRpcClient>>

/** The connections that are being checked. Viem shares one among all the transports that have its URL. */
const suspects = new WeakSet<Connection>()
/** Any other failure is the connection's. */
const isReply = (error: unknown): boolean =>
  error instanceof BaseError && !!error.walk((inner) => inner instanceof RpcRequestError)

/**
 * Replaces a WebSocket that no longer answers. Viem keeps an open one for good, since its keep-alive awaits no reply, and waits for
 * ever for the handshake that is to replace a closed one.
 */
export function replacingDeadSockets(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    if (opened.config.type === 'fallback') {
      ;(opened as ReturnType<FallbackTransport>).value?.onResponse(({ transport: node, error }) => afterFailure(node, error))
      return opened
    }
    const request = (...args: Parameters<EIP1193RequestFn>): Promise<unknown> =>
      opened.request(...args).catch((error) => {
        afterFailure(opened, error)
        throw error
      })
    return { ...opened, request: request as EIP1193RequestFn }
  }
}

function afterFailure({ config, value }: Opened, error: unknown): void {
  if (config.type !== 'webSocket' || !error || isReply(error)) return
  const connecting: Promise<Connection> | undefined = value?.getRpcClient()
  connecting?.then((connection) => replaceIfDead(connection, config.timeout)).catch(() => {}) // The next failure checks again.
}

/**
 * One slow request does not show that a connection is dead. And while the node itself is silent the connection is kept, because
 * viem waits for a handshake for ever, and would not go on to a fallback's next node.
 */
async function replaceIfDead(connection: Connection, timeout = 10_000): Promise<void> {
  if (suspects.has(connection)) return
  suspects.add(connection)
  try {
    const { socket, url } = connection
    if (await ping(connection, timeout).catch(() => false)) return
    const isOpen = socket.readyState === socket.OPEN
    if (!isOpen) await new Promise((resolve) => setTimeout(resolve, timeout)) // Viem is reconnecting.
    if (connection.socket !== socket) return
    await withTimeout(() => pingAnew(url, timeout), { timeout })
    if (connection.socket !== socket) return
    // Viem follows a socket's end by reconnecting, which renews the program's own subscriptions. If that has hung, the whole
    // connection goes, and the next request makes another.
    if (isOpen) socket.close()
    else connection.close()
  } finally {
    suspects.delete(connection)
  }
}

function ping(connection: Connection, timeout: number): Promise<unknown> {
  return connection.requestAsync({ body: { method: 'eth_chainId' }, timeout })
}

async function pingAnew(url: string, timeout: number): Promise<void> {
  // With options of its own, it is not given the shared connection.
  const fresh = await getWebSocketRpcClient(url, { keepAlive: false, reconnect: { attempts: 0 } })
  await ping(fresh, timeout).finally(() => fresh.close())
}
