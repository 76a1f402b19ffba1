// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package bindings

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// Config is an auto generated low-level Go binding around an user-defined struct.
type Config struct {
	RemoteChainId  *big.Int
	Remote         common.Address
	RemoteToken    common.Address
	Depths         [3]uint32
	CheckpointSize uint32
	Signers        []common.Address
	Threshold      uint8
	DailyCap       uint64
	BurstCap       uint64
	Admin          common.Address
	Monitors       []common.Address
	Timelock       uint32
}

// EndpointStatus is an auto generated low-level Go binding around an user-defined struct.
type EndpointStatus struct {
	Paused    bool
	Epoch     uint64
	Threshold uint8
	Signers   []common.Address
	Outbox    [3]Tally
	Cursors   [3]IInboxCursor
	Allowance IInboxAllowance
}

// IInboxAllowance is an auto generated low-level Go binding around an user-defined struct.
type IInboxAllowance struct {
	DailyCap  uint64
	BurstCap  uint64
	DailyLeft uint64
	BurstLeft uint64
	Room      [3]uint64
}

// IInboxAttestation is an auto generated low-level Go binding around an user-defined struct.
type IInboxAttestation struct {
	Checkpoint [3]Position
	Signatures []byte
}

// IInboxCursor is an auto generated low-level Go binding around an user-defined struct.
type IInboxCursor struct {
	Count uint64
	Due   uint64
	Value *big.Int
	Hash  [32]byte
}

// IInboxRepair is an auto generated low-level Go binding around an user-defined struct.
type IInboxRepair struct {
	Epoch   uint64
	Found   [3][32]byte
	Cursors [3]Tally
	Voids   []IInboxVoidWord
}

// IInboxRun is an auto generated low-level Go binding around an user-defined struct.
type IInboxRun struct {
	Attestation uint8
	Entries     []byte
}

// IInboxVoidWord is an auto generated low-level Go binding around an user-defined struct.
type IInboxVoidWord struct {
	Lane  uint8
	Index uint64
	Bits  *big.Int
}

// IMinterBurn is an auto generated low-level Go binding around an user-defined struct.
type IMinterBurn struct {
	Amount    *big.Int
	ChainId   *big.Int
	Recipient common.Address
	Ref       [32]byte
}

// IVaultDebt is an auto generated low-level Go binding around an user-defined struct.
type IVaultDebt struct {
	Creditor common.Address
	Amount   *big.Int
}

// IVaultDeposit is an auto generated low-level Go binding around an user-defined struct.
type IVaultDeposit struct {
	Recipient common.Address
	Amount    *big.Int
	Lifetime  uint32
	Ref       [32]byte
}

// Position is an auto generated low-level Go binding around an user-defined struct.
type Position struct {
	Count uint64
	Hash  [32]byte
}

// Tally is an auto generated low-level Go binding around an user-defined struct.
type Tally struct {
	Count uint64
	Value *big.Int
	Hash  [32]byte
}

// BackedTokenMetaData contains all meta data concerning the BackedToken contract.
var BackedTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"minter\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"redeem\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMinter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"}]",
	ID:  "e03d858f17610f13df3e4950829e560171",
	Bin: "0x6101806040523461046357604051610018604082610467565b600e8152602081016d2a3932b9ba3632902237b63630b960911b815260405190610043604083610467565b600e82526d2a3932b9ba3632902237b63630b960911b60208301526040519261006d604085610467565b60048452631d1554d160e21b60208501526040519361008d604086610467565b60018552603160f81b60208601908152845190946001600160401b03821161035e5760035490600182811c92168015610459575b60208310146103405781601f8493116103e3575b50602090601f831160011461037d575f92610372575b50508160011b915f199060031b1c1916176003555b8051906001600160401b03821161035e5760045490600182811c92168015610354575b60208310146103405781601f8493116102ca575b50602090601f8311600114610264575f92610259575b50508160011b915f199060031b1c1916176004555b61016b8161048a565b610120526101788461048a565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101e160c082610467565b5190206080523060c052336101605260405161108690816104f6823960805181610d5d015260a05181610e1a015260c05181610d2e015260e05181610dac01526101005181610dd20152610120518161045c01526101405181610485015261016051818181610615015281816109140152610a7a0152f35b015190505f8061014d565b60045f9081528281209350601f198516905b8181106102b2575090846001959493921061029a575b505050811b01600455610162565b01515f1960f88460031b161c191690555f808061028c565b92936020600181928786015181550195019301610276565b828111156101375760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208510610338575b849392601f0160051c82900391015f5b828110610328575050610137565b5f8183015585945060010161031a565b5f915061030a565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610123565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100eb565b60035f9081528281209350601f198516905b8181106103cb57509084600195949392106103b3575b505050811b01600355610100565b01515f1960f88460031b161c191690555f80806103a5565b9293602060018192878601518155019501930161038f565b828111156100d55760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b60208510610451575b849392601f0160051c82900391015f5b8281106104415750506100d5565b5f81830155859450600101610433565b5f9150610423565b91607f16916100c1565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761035e57604052565b601f8151116104b55760208151910151602082106104a6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610a9e575080630754617214610a4e578063095ea7b314610a2857806318160ddd14610a0b5780631e9a6950146108e057806323b872dd1461076a578063313ce5671461074f5780633644e5151461072d57806340c10f19146105e157806370a082311461059d5780637ecebe001461055857806384b0196e1461044457806395d89b4114610301578063a9059cbb146102d0578063d505accf1461013d5763dd62ed3e146100cb575f80fd5b34610139576040600319360112610139576100e4610b99565b73ffffffffffffffffffffffffffffffffffffffff610101610bbc565b91165f52600160205273ffffffffffffffffffffffffffffffffffffffff60405f2091165f52602052602060405f2054604051908152f35b5f80fd5b346101395760e060031936011261013957610156610b99565b61015e610bbc565b604435906064359260843560ff81168103610139578442116102a45761025f61025673ffffffffffffffffffffffffffffffffffffffff9283851697885f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528b6040840152878a1660608401528a608084015260a083015260c082015260c0815261020960e082610bdf565b519020610214610d17565b90604051917f190100000000000000000000000000000000000000000000000000000000000083526002830152602282015260c43591604260a4359220610f14565b90929192610fae565b1684810361027457506102729350610e40565b005b84907f4b800e46000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b847f62791302000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b34610139576040600319360112610139576102f66102ec610b99565b6024359033610c4d565b602060405160018152f35b34610139575f600319360112610139576040515f6004548060011c9060018116801561043a575b60208310811461040d578285529081156103cb575060011461036d575b6103698361035581850382610bdf565b604051918291602083526020830190610b56565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b8082106103b157509091508101602001610355610345565b919260018160209254838588010152019101909291610399565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001660208086019190915291151560051b840190910191506103559050610345565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602260045260245ffd5b91607f1691610328565b34610139575f600319360112610139576104fc6104807f0000000000000000000000000000000000000000000000000000000000000000610ebd565b6104a97f0000000000000000000000000000000000000000000000000000000000000000610ebd565b602061050a604051926104bc8385610bdf565b5f84525f3681376040519586957f0f00000000000000000000000000000000000000000000000000000000000000875260e08588015260e0870190610b56565b908582036040870152610b56565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061054157505050500390f35b835185528695509381019392810192600101610532565b346101395760206003193601126101395773ffffffffffffffffffffffffffffffffffffffff610586610b99565b165f526007602052602060405f2054604051908152f35b346101395760206003193601126101395773ffffffffffffffffffffffffffffffffffffffff6105cb610b99565b165f525f602052602060405f2054604051908152f35b34610139576040600319360112610139576105fa610b99565b6024359073ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001633036107015773ffffffffffffffffffffffffffffffffffffffff169081156106d557600254908082018092116106a85760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3005b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b7fec442f05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7f361c31f2000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b34610139575f600319360112610139576020610747610d17565b604051908152f35b34610139575f60031936011261013957602060405160068152f35b3461013957606060031936011261013957610783610b99565b61078b610bbc565b6044359073ffffffffffffffffffffffffffffffffffffffff831692835f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f5260205260405f20547fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8110610807575b506102f69350610c4d565b8381106108ac578415610880573315610854576102f6945f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f526020528360405f2091039055846107fc565b7f94280d62000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7fe602df05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b83907ffb8f41b2000000000000000000000000000000000000000000000000000000005f523360045260245260445260645ffd5b34610139576040600319360112610139576108f9610b99565b6024359073ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001633036107015773ffffffffffffffffffffffffffffffffffffffff1680156109df57805f525f60205260405f20548281106109ad576020835f947fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef938587528684520360408620558060025403600255604051908152a3005b907fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b7f96c6fd1e000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b34610139575f600319360112610139576020600254604051908152f35b34610139576040600319360112610139576102f6610a44610b99565b6024359033610e40565b34610139575f60031936011261013957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610139575f600319360112610139575f6003548060011c90600181168015610b4c575b60208310811461040d578285529081156103cb5750600114610aee576103698361035581850382610bdf565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210610b3257509091508101602001610355610345565b919260018160209254838588010152019101909291610b1a565b91607f1691610ac2565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361013957565b6024359073ffffffffffffffffffffffffffffffffffffffff8216820361013957565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff821117610c2057604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff169081156109df5773ffffffffffffffffffffffffffffffffffffffff169182156106d557815f525f60205260405f2054818110610ce557817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b827fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b73ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016301480610e17575b15610d7f577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610e1160c082610bdf565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610d56565b73ffffffffffffffffffffffffffffffffffffffff169081156108805773ffffffffffffffffffffffffffffffffffffffff169182156108545760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610eec5760405191610ed9604084610bdf565b6020808452838101919036833783525290565b7fb3512b0c000000000000000000000000000000000000000000000000000000005f5260045ffd5b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411610fa3579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610f98575f5173ffffffffffffffffffffffffffffffffffffffff811615610f8e57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b60048110156110595780610fc0575050565b60018103610ff0577ff645eedf000000000000000000000000000000000000000000000000000000005f5260045ffd5b6002810361102457507ffce698f7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60031461102e5750565b7fd78bce0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd",
}

// BackedToken is an auto generated Go binding around an Ethereum contract.
type BackedToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *BackedToken) GetABI() abi.ABI {
	return c.abi
}

// NewBackedToken creates a new instance of BackedToken.
func NewBackedToken() *BackedToken {
	parsed, err := BackedTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &BackedToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *BackedToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) PackDOMAINSEPARATOR() []byte {
	enc, err := backedToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return backedToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := backedToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := backedToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return backedToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackApprove(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) PackBalanceOf(account common.Address) []byte {
	enc, err := backedToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return backedToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) PackDecimals() []byte {
	enc, err := backedToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) TryPackDecimals() ([]byte, error) {
	return backedToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := backedToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (backedToken *BackedToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (backedToken *BackedToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("mint", to, amount)
}

// PackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) PackMinter() []byte {
	enc, err := backedToken.abi.Pack("minter")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) TryPackMinter() ([]byte, error) {
	return backedToken.abi.Pack("minter")
}

// UnpackMinter is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x07546172.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) UnpackMinter(data []byte) (common.Address, error) {
	out, err := backedToken.abi.Unpack("minter", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) PackName() []byte {
	enc, err := backedToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) TryPackName() ([]byte, error) {
	return backedToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) UnpackName(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) PackNonces(owner common.Address) []byte {
	enc, err := backedToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return backedToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) PackRedeem(from common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("redeem", from, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) TryPackRedeem(from common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("redeem", from, amount)
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) PackSymbol() []byte {
	enc, err := backedToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) TryPackSymbol() ([]byte, error) {
	return backedToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) UnpackSymbol(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) PackTotalSupply() []byte {
	enc, err := backedToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) TryPackTotalSupply() ([]byte, error) {
	return backedToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// BackedTokenApproval represents a Approval event raised by the BackedToken contract.
type BackedTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const BackedTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (BackedTokenApproval) ContractEventName() string {
	return BackedTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (backedToken *BackedToken) UnpackApprovalEvent(log *types.Log) (*BackedTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenApproval)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the BackedToken contract.
type BackedTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const BackedTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (BackedTokenEIP712DomainChanged) ContractEventName() string {
	return BackedTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (backedToken *BackedToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*BackedTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenTransfer represents a Transfer event raised by the BackedToken contract.
type BackedTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const BackedTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (BackedTokenTransfer) ContractEventName() string {
	return BackedTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (backedToken *BackedToken) UnpackTransferEvent(log *types.Log) (*BackedTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenTransfer)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (backedToken *BackedToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["NotMinter"].ID.Bytes()[:4]) {
		return backedToken.UnpackNotMinterError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return backedToken.UnpackStringTooLongError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// BackedTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func BackedTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureError(raw []byte) (*BackedTokenECDSAInvalidSignature, error) {
	out := new(BackedTokenECDSAInvalidSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func BackedTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*BackedTokenECDSAInvalidSignatureLength, error) {
	out := new(BackedTokenECDSAInvalidSignatureLength)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func BackedTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*BackedTokenECDSAInvalidSignatureS, error) {
	out := new(BackedTokenECDSAInvalidSignatureS)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func BackedTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*BackedTokenERC20InsufficientAllowance, error) {
	out := new(BackedTokenERC20InsufficientAllowance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func BackedTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientBalanceError(raw []byte) (*BackedTokenERC20InsufficientBalance, error) {
	out := new(BackedTokenERC20InsufficientBalance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the BackedToken contract.
type BackedTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func BackedTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (backedToken *BackedToken) UnpackERC20InvalidApproverError(raw []byte) (*BackedTokenERC20InvalidApprover, error) {
	out := new(BackedTokenERC20InvalidApprover)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the BackedToken contract.
type BackedTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func BackedTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (backedToken *BackedToken) UnpackERC20InvalidReceiverError(raw []byte) (*BackedTokenERC20InvalidReceiver, error) {
	out := new(BackedTokenERC20InvalidReceiver)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func BackedTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (backedToken *BackedToken) UnpackERC20InvalidSenderError(raw []byte) (*BackedTokenERC20InvalidSender, error) {
	out := new(BackedTokenERC20InvalidSender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func BackedTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (backedToken *BackedToken) UnpackERC20InvalidSpenderError(raw []byte) (*BackedTokenERC20InvalidSpender, error) {
	out := new(BackedTokenERC20InvalidSpender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the BackedToken contract.
type BackedTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func BackedTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (backedToken *BackedToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*BackedTokenERC2612ExpiredSignature, error) {
	out := new(BackedTokenERC2612ExpiredSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the BackedToken contract.
type BackedTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func BackedTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (backedToken *BackedToken) UnpackERC2612InvalidSignerError(raw []byte) (*BackedTokenERC2612InvalidSigner, error) {
	out := new(BackedTokenERC2612InvalidSigner)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the BackedToken contract.
type BackedTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func BackedTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (backedToken *BackedToken) UnpackInvalidAccountNonceError(raw []byte) (*BackedTokenInvalidAccountNonce, error) {
	out := new(BackedTokenInvalidAccountNonce)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidShortString represents a InvalidShortString error raised by the BackedToken contract.
type BackedTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func BackedTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (backedToken *BackedToken) UnpackInvalidShortStringError(raw []byte) (*BackedTokenInvalidShortString, error) {
	out := new(BackedTokenInvalidShortString)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenNotMinter represents a NotMinter error raised by the BackedToken contract.
type BackedTokenNotMinter struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMinter(address caller)
func BackedTokenNotMinterErrorID() common.Hash {
	return common.HexToHash("0x361c31f27e729a8322ec0a67a437cd1a685fbc0124c358ce2bac49ea8a779111")
}

// UnpackNotMinterError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMinter(address caller)
func (backedToken *BackedToken) UnpackNotMinterError(raw []byte) (*BackedTokenNotMinter, error) {
	out := new(BackedTokenNotMinter)
	if err := backedToken.abi.UnpackIntoInterface(out, "NotMinter", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenStringTooLong represents a StringTooLong error raised by the BackedToken contract.
type BackedTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func BackedTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (backedToken *BackedToken) UnpackStringTooLongError(raw []byte) (*BackedTokenStringTooLong, error) {
	out := new(BackedTokenStringTooLong)
	if err := backedToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenMetaData contains all meta data concerning the DollarToken contract.
var DollarTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"issuer\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"authorizationState\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"blacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"cancelAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isBlacklisted\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"owner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"receiveWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"renounceOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"transferOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"transferWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"unBlacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationUsed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Blacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferred\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"UnBlacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AccountBlacklisted\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"ERC3009InvalidAuthorizationTime\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC3009InvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"ERC3009UsedAuthorization\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"OwnableInvalidOwner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"OwnableUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SupplyTooLarge\",\"type\":\"error\"}]",
	ID:  "220691544a5b47696b707591afd423b56a",
	Bin: "0x61016080604052346104d6576020816120c8803803809161002082856104da565b8339810103126104d657516001600160a01b038116908190036104d65760405161004b6040826104da565b600f8152602081016e29ba30b73216b4b7102237b63630b960891b8152604051906100776040836104da565b600f82526e29ba30b73216b4b7102237b63630b960891b6020830152604051926100a26040856104da565b60038452621554d160ea1b6020850152604051936100c16040866104da565b60018552603160f81b60208601908152845190946001600160401b0382116103d15760035490600182811c921680156104cc575b60208310146103b35781601f849311610456575b50602090601f83116001146103f0575f926103e5575b50508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103d15760045490600182811c921680156103c7575b60208310146103b35781601f84931161033d575b50602090601f83116001146102d7575f926102cc575b50508160011b915f199060031b1c1916176004555b61019f816104fd565b610120526101ac846104fd565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a0815261021560c0826104da565b5190206080523060c05280156102b957600980546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3611b5f90816105698239608051816114e2015260a0518161159f015260c051816114b3015260e0518161153101526101005181611557015261012051816108ee015261014051816109170152f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f80610181565b60045f9081528281209350601f198516905b818110610325575090846001959493921061030d575b505050811b01600455610196565b01515f1960f88460031b161c191690555f80806102ff565b929360206001819287860151815501950193016102e9565b8281111561016b5760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b602085106103ab575b849392601f0160051c82900391015f5b82811061039b57505061016b565b5f8183015585945060010161038d565b5f915061037d565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610157565b634e487b7160e01b5f52604160045260245ffd5b015190505f8061011f565b60035f9081528281209350601f198516905b81811061043e5750908460019594939210610426575b505050811b01600355610134565b01515f1960f88460031b161c191690555f8080610418565b92936020600181928786015181550195019301610402565b828111156101095760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b602085106104c4575b849392601f0160051c82900391015f5b8281106104b4575050610109565b5f818301558594506001016104a6565b5f9150610496565b91607f16916100f5565b5f80fd5b601f909101601f19168101906001600160401b038211908210176103d157604052565b601f815111610528576020815191015160208210610519571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde031461119457508063095ea7b31461116e57806318160ddd146111515780631a895266146110c357806323b872dd14610f44578063313ce56714610f295780633644e51514610f075780633f4ba83a14610e6757806340c10f1914610c9d5780635a049a7014610bc35780635c975abb14610b9e57806370a0823114610b38578063715018a614610aba5780637ecebe0014610a755780638456cb59146109ea57806384b0196e146108d65780638da5cb5b146108a357806395d89b4114610760578063a9059cbb1461072f578063d505accf146105e1578063dd62ed3e14610573578063e3ee160e146104b2578063e94a01021461045c578063ef55bec614610315578063f2fde38b14610245578063f9f92be4146101b75763fe575a8714610144575f80fd5b346101b35760206003193601126101b35760206101a961016261128f565b73ffffffffffffffffffffffffffffffffffffffff165f525f6020527f800000000000000000000000000000000000000000000000000000000000000060405f2054101590565b6040519015158152f35b5f80fd5b346101b35760206003193601126101b35773ffffffffffffffffffffffffffffffffffffffff6101e561128f565b6101ed6113bb565b16805f525f60205260405f207f800000000000000000000000000000000000000000000000000000000000000081541790557fffa4e6181777692565cf28528fc88fd1516ea86b56da075235fa575af6a4b8555f80a2005b346101b35760206003193601126101b35773ffffffffffffffffffffffffffffffffffffffff61027361128f565b61027b6113bb565b1680156102e95773ffffffffffffffffffffffffffffffffffffffff600954827fffffffffffffffffffffffff0000000000000000000000000000000000000000821617600955167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3005b7f1e4fbdf7000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b346101b357610323366112d5565b97916040979397969496519860208a01927fd099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de8845273ffffffffffffffffffffffffffffffffffffffff8516938460408d015273ffffffffffffffffffffffffffffffffffffffff87169b8c60608201528860808201528960a08201528a60c08201528b60e082015260e081526103bb6101008261134d565b5190206103c7906115c5565b926103d193611875565b6103da9161190f565b73ffffffffffffffffffffffffffffffffffffffff160361043457338703610408576104069650611714565b005b867fec442f05000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f77c207f4000000000000000000000000000000000000000000000000000000005f5260045ffd5b346101b35760406003193601126101b35773ffffffffffffffffffffffffffffffffffffffff61048a61128f565b165f52600860205260405f206024355f52602052602060ff60405f2054166040519015158152f35b346101b35761055673ffffffffffffffffffffffffffffffffffffffff61055b6105646104de366112d5565b91889c87998998869e989c979d968e8e604051938c8060208701977f7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a22678952169e8f6040880152166060860152608085015260a084015260c083015260e082015260e0815261054e6101008261134d565b5190206115c5565b611875565b9092919261190f565b16036104345761040695611714565b346101b35760406003193601126101b35761058c61128f565b73ffffffffffffffffffffffffffffffffffffffff6105a96112b2565b91165f52600160205273ffffffffffffffffffffffffffffffffffffffff60405f2091165f52602052602060405f2054604051908152f35b346101b35760e06003193601126101b3576105fa61128f565b6106026112b2565b604435906064359260843560ff811681036101b357844211610703576106c061055b73ffffffffffffffffffffffffffffffffffffffff9283851697885f52600760205260405f20918254926001840190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c985528b6040850152878a1660608501528a608085015260a084015260c083015260c082526106ad60e08361134d565b61055660c4359360a435935190206115c5565b168481036106d3575061040693506117f8565b84907f4b800e46000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b847f62791302000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b346101b35760406003193601126101b35761075561074b61128f565b6024359033611606565b602060405160018152f35b346101b3575f6003193601126101b3576040515f6004548060011c90600181168015610899575b60208310811461086c5782855290811561082a57506001146107cc575b6107c8836107b48185038261134d565b60405191829160208352602083019061124c565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b808210610810575090915081016020016107b46107a4565b9192600181602092548385880101520191019092916107f8565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001660208086019190915291151560051b840190910191506107b490506107a4565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602260045260245ffd5b91607f1691610787565b346101b3575f6003193601126101b357602073ffffffffffffffffffffffffffffffffffffffff60095416604051908152f35b346101b3575f6003193601126101b35761098e6109127f0000000000000000000000000000000000000000000000000000000000000000611ac0565b61093b7f0000000000000000000000000000000000000000000000000000000000000000611ac0565b602061099c6040519261094e838561134d565b5f84525f3681376040519586957f0f00000000000000000000000000000000000000000000000000000000000000875260e08588015260e087019061124c565b90858203604087015261124c565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b8281106109d357505050500390f35b8351855286955093810193928101926001016109c4565b346101b3575f6003193601126101b357610a026113bb565b610a0a611a89565b740100000000000000000000000000000000000000007fffffffffffffffffffffff00ffffffffffffffffffffffffffffffffffffffff60095416176009557f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2586020604051338152a1005b346101b35760206003193601126101b35773ffffffffffffffffffffffffffffffffffffffff610aa361128f565b165f526007602052602060405f2054604051908152f35b346101b3575f6003193601126101b357610ad26113bb565b5f73ffffffffffffffffffffffffffffffffffffffff6009547fffffffffffffffffffffffff00000000000000000000000000000000000000008116600955167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e08280a3005b346101b35760206003193601126101b35773ffffffffffffffffffffffffffffffffffffffff610b6661128f565b165f525f60205260207f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff60405f205416604051908152f35b346101b3575f6003193601126101b357602060ff60095460a01c166040519015158152f35b346101b35760a06003193601126101b357610bdc61128f565b602435906044359060ff821682036101b35773ffffffffffffffffffffffffffffffffffffffff610c6661055b60405160208101907f158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a159742982528486169687604083015288606083015260608252610c5360808361134d565b61055660843593606435935190206115c5565b1682036104345782610c77916119e7565b7f1cdd46ff242716cdaa72d159d339a485b3438398348d68f09d7c8c0a59353d815f80a3005b346101b35760406003193601126101b357610cb661128f565b602435610cc16113bb565b73ffffffffffffffffffffffffffffffffffffffff8216918215610e3b57610ce7611a89565b5f8080526020527fad3228b676f7d3cd4284a5443f17f1962b36e491b30a40b2405849e597ba5fb5547f80000000000000000000000000000000000000000000000000000000000000001115610e0f57610d4090611408565b60025490808201809211610de25760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a37f80000000000000000000000000000000000000000000000000000000000000006002541015610dba57005b7f20dfe2fd000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b7f571f7b49000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7fec442f05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b346101b3575f6003193601126101b357610e7f6113bb565b60095460ff8160a01c1615610edf577fffffffffffffffffffffff00ffffffffffffffffffffffffffffffffffffffff166009557f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa6020604051338152a1005b7f8dfc202b000000000000000000000000000000000000000000000000000000005f5260045ffd5b346101b3575f6003193601126101b3576020610f2161149c565b604051908152f35b346101b3575f6003193601126101b357602060405160068152f35b346101b35760606003193601126101b357610f5d61128f565b610f656112b2565b60443590610f7233611408565b73ffffffffffffffffffffffffffffffffffffffff831692835f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f5260205260405f20547fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8110610fea575b506107559350611606565b83811061108f57841561106357331561103757610755945f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f526020528360405f209103905584610fdf565b7f94280d62000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7fe602df05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b83907ffb8f41b2000000000000000000000000000000000000000000000000000000005f523360045260245260445260645ffd5b346101b35760206003193601126101b35773ffffffffffffffffffffffffffffffffffffffff6110f161128f565b6110f96113bb565b16805f525f60205260405f207f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff81541690557f117e3210bb9aa7d9baff172026820255c6f6c30ba8999d1c2fd88e2848137c4e5f80a2005b346101b3575f6003193601126101b3576020600254604051908152f35b346101b35760406003193601126101b35761075561118a61128f565b60243590336117f8565b346101b3575f6003193601126101b3575f6003548060011c90600181168015611242575b60208310811461086c5782855290811561082a57506001146111e4576107c8836107b48185038261134d565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210611228575090915081016020016107b46107a4565b919260018160209254838588010152019101909291611210565b91607f16916111b8565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b6004359073ffffffffffffffffffffffffffffffffffffffff821682036101b357565b6024359073ffffffffffffffffffffffffffffffffffffffff821682036101b357565b6003196101209101126101b35760043573ffffffffffffffffffffffffffffffffffffffff811681036101b3579060243573ffffffffffffffffffffffffffffffffffffffff811681036101b3579060443590606435906084359060a4359060c43560ff811681036101b3579060e435906101043590565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff82111761138e57604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff6009541633036113dc57565b7f118cdaa7000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b6114538173ffffffffffffffffffffffffffffffffffffffff165f525f6020527f800000000000000000000000000000000000000000000000000000000000000060405f2054101590565b61145a5750565b73ffffffffffffffffffffffffffffffffffffffff907f571f7b49000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001630148061159c575b15611504577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a0815261159660c08261134d565b51902090565b507f000000000000000000000000000000000000000000000000000000000000000046146114db565b6042906115d061149c565b90604051917f19010000000000000000000000000000000000000000000000000000000000008352600283015260228201522090565b909173ffffffffffffffffffffffffffffffffffffffff82169182156116e85773ffffffffffffffffffffffffffffffffffffffff8416938415610e3b5761165361165892611653611a89565b611408565b815f525f60205260405f20548181106116b657817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b827fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b7f96c6fd1e000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b919395949092658000000000008782161680155f146117e35765ffffffffffff61173d42611b17565b16901990818316811191826117d7575b5050156117a757506117a594955061176581836119e7565b73ffffffffffffffffffffffffffffffffffffffff82167f98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a55f80a3611606565b565b86907f4a931c17000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b89161190505f8061174d565b65ffffffffffff6117f343611b17565b61173d565b73ffffffffffffffffffffffffffffffffffffffff169081156110635773ffffffffffffffffffffffffffffffffffffffff169182156110375760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611904579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa156118f9575f5173ffffffffffffffffffffffffffffffffffffffff8116156118ef57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b60048110156119ba5780611921575050565b60018103611951577ff645eedf000000000000000000000000000000000000000000000000000000005f5260045ffd5b6002810361198557507ffce698f7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60031461198f5750565b7fd78bce0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff16805f52600860205260405f20825f5260205260ff60405f205416611a5b575f52600860205260405f20905f5260205260405f2060017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00825416179055565b7f8f7808c1000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b60ff60095460a01c16611a9857565b7fd93c0665000000000000000000000000000000000000000000000000000000005f5260045ffd5b60ff811690601f8211611aef5760405191611adc60408461134d565b6020808452838101919036833783525290565b7fb3512b0c000000000000000000000000000000000000000000000000000000005f5260045ffd5b65ffffffffffff8111611b2f5765ffffffffffff1690565b7f6dfcc650000000000000000000000000000000000000000000000000000000005f52603060045260245260445ffd",
}

// DollarToken is an auto generated Go binding around an Ethereum contract.
type DollarToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *DollarToken) GetABI() abi.ABI {
	return c.abi
}

// NewDollarToken creates a new instance of DollarToken.
func NewDollarToken() *DollarToken {
	parsed, err := DollarTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &DollarToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *DollarToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address issuer) returns()
func (dollarToken *DollarToken) PackConstructor(issuer common.Address) []byte {
	enc, err := dollarToken.abi.Pack("", issuer)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) PackDOMAINSEPARATOR() []byte {
	enc, err := dollarToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return dollarToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := dollarToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := dollarToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackApprove(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) PackAuthorizationState(authorizer common.Address, nonce [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("authorizationState", authorizer, nonce)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) TryPackAuthorizationState(authorizer common.Address, nonce [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("authorizationState", authorizer, nonce)
}

// UnpackAuthorizationState is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe94a0102.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) UnpackAuthorizationState(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("authorizationState", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) PackBalanceOf(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) PackBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("blacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) TryPackBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("blacklist", account)
}

// PackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) PackDecimals() []byte {
	enc, err := dollarToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) TryPackDecimals() ([]byte, error) {
	return dollarToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := dollarToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) PackIsBlacklisted(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("isBlacklisted", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) TryPackIsBlacklisted(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("isBlacklisted", account)
}

// UnpackIsBlacklisted is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfe575a87.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) UnpackIsBlacklisted(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("isBlacklisted", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("mint", to, amount)
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) PackName() []byte {
	enc, err := dollarToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) TryPackName() ([]byte, error) {
	return dollarToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) UnpackName(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) PackNonces(owner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) PackOwner() []byte {
	enc, err := dollarToken.abi.Pack("owner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) TryPackOwner() ([]byte, error) {
	return dollarToken.abi.Pack("owner")
}

// UnpackOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8da5cb5b.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) UnpackOwner(data []byte) (common.Address, error) {
	out, err := dollarToken.abi.Unpack("owner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) PackPause() []byte {
	enc, err := dollarToken.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) TryPackPause() ([]byte, error) {
	return dollarToken.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) PackPaused() []byte {
	enc, err := dollarToken.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) TryPackPaused() ([]byte, error) {
	return dollarToken.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) UnpackPaused(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) PackRenounceOwnership() []byte {
	enc, err := dollarToken.abi.Pack("renounceOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) TryPackRenounceOwnership() ([]byte, error) {
	return dollarToken.abi.Pack("renounceOwnership")
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) PackSymbol() []byte {
	enc, err := dollarToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) TryPackSymbol() ([]byte, error) {
	return dollarToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) UnpackSymbol(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) PackTotalSupply() []byte {
	enc, err := dollarToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) TryPackTotalSupply() ([]byte, error) {
	return dollarToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) PackTransferOwnership(newOwner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("transferOwnership", newOwner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) TryPackTransferOwnership(newOwner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("transferOwnership", newOwner)
}

// PackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) PackUnBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("unBlacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) TryPackUnBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("unBlacklist", account)
}

// PackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) PackUnpause() []byte {
	enc, err := dollarToken.abi.Pack("unpause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) TryPackUnpause() ([]byte, error) {
	return dollarToken.abi.Pack("unpause")
}

// DollarTokenApproval represents a Approval event raised by the DollarToken contract.
type DollarTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (DollarTokenApproval) ContractEventName() string {
	return DollarTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (dollarToken *DollarToken) UnpackApprovalEvent(log *types.Log) (*DollarTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenApproval)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationCanceled represents a AuthorizationCanceled event raised by the DollarToken contract.
type DollarTokenAuthorizationCanceled struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationCanceledEventName = "AuthorizationCanceled"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationCanceled) ContractEventName() string {
	return DollarTokenAuthorizationCanceledEventName
}

// UnpackAuthorizationCanceledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationCanceled(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationCanceledEvent(log *types.Log) (*DollarTokenAuthorizationCanceled, error) {
	event := "AuthorizationCanceled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationCanceled)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationUsed represents a AuthorizationUsed event raised by the DollarToken contract.
type DollarTokenAuthorizationUsed struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationUsedEventName = "AuthorizationUsed"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationUsed) ContractEventName() string {
	return DollarTokenAuthorizationUsedEventName
}

// UnpackAuthorizationUsedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationUsed(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationUsedEvent(log *types.Log) (*DollarTokenAuthorizationUsed, error) {
	event := "AuthorizationUsed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationUsed)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenBlacklisted represents a Blacklisted event raised by the DollarToken contract.
type DollarTokenBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenBlacklistedEventName = "Blacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenBlacklisted) ContractEventName() string {
	return DollarTokenBlacklistedEventName
}

// UnpackBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Blacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackBlacklistedEvent(log *types.Log) (*DollarTokenBlacklisted, error) {
	event := "Blacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the DollarToken contract.
type DollarTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const DollarTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (DollarTokenEIP712DomainChanged) ContractEventName() string {
	return DollarTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (dollarToken *DollarToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*DollarTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenOwnershipTransferred represents a OwnershipTransferred event raised by the DollarToken contract.
type DollarTokenOwnershipTransferred struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const DollarTokenOwnershipTransferredEventName = "OwnershipTransferred"

// ContractEventName returns the user-defined event name.
func (DollarTokenOwnershipTransferred) ContractEventName() string {
	return DollarTokenOwnershipTransferredEventName
}

// UnpackOwnershipTransferredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferred(address indexed previousOwner, address indexed newOwner)
func (dollarToken *DollarToken) UnpackOwnershipTransferredEvent(log *types.Log) (*DollarTokenOwnershipTransferred, error) {
	event := "OwnershipTransferred"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenOwnershipTransferred)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenPaused represents a Paused event raised by the DollarToken contract.
type DollarTokenPaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (DollarTokenPaused) ContractEventName() string {
	return DollarTokenPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address account)
func (dollarToken *DollarToken) UnpackPausedEvent(log *types.Log) (*DollarTokenPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenPaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenTransfer represents a Transfer event raised by the DollarToken contract.
type DollarTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const DollarTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (DollarTokenTransfer) ContractEventName() string {
	return DollarTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (dollarToken *DollarToken) UnpackTransferEvent(log *types.Log) (*DollarTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenTransfer)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnBlacklisted represents a UnBlacklisted event raised by the DollarToken contract.
type DollarTokenUnBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnBlacklistedEventName = "UnBlacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnBlacklisted) ContractEventName() string {
	return DollarTokenUnBlacklistedEventName
}

// UnpackUnBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event UnBlacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackUnBlacklistedEvent(log *types.Log) (*DollarTokenUnBlacklisted, error) {
	event := "UnBlacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnpaused represents a Unpaused event raised by the DollarToken contract.
type DollarTokenUnpaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnpausedEventName = "Unpaused"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnpaused) ContractEventName() string {
	return DollarTokenUnpausedEventName
}

// UnpackUnpausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Unpaused(address account)
func (dollarToken *DollarToken) UnpackUnpausedEvent(log *types.Log) (*DollarTokenUnpaused, error) {
	event := "Unpaused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnpaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (dollarToken *DollarToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["AccountBlacklisted"].ID.Bytes()[:4]) {
		return dollarToken.UnpackAccountBlacklistedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidAuthorizationTime"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidAuthorizationTimeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009UsedAuthorization"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009UsedAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["EnforcedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackEnforcedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ExpectedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackExpectedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableInvalidOwner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableInvalidOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableUnauthorizedAccount"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableUnauthorizedAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return dollarToken.UnpackStringTooLongError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SupplyTooLarge"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSupplyTooLargeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// DollarTokenAccountBlacklisted represents a AccountBlacklisted error raised by the DollarToken contract.
type DollarTokenAccountBlacklisted struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AccountBlacklisted(address account)
func DollarTokenAccountBlacklistedErrorID() common.Hash {
	return common.HexToHash("0x571f7b497ee6f6b62bf6238259f34ef72ad585355587cf9feed80bb4a2b5ce93")
}

// UnpackAccountBlacklistedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AccountBlacklisted(address account)
func (dollarToken *DollarToken) UnpackAccountBlacklistedError(raw []byte) (*DollarTokenAccountBlacklisted, error) {
	out := new(DollarTokenAccountBlacklisted)
	if err := dollarToken.abi.UnpackIntoInterface(out, "AccountBlacklisted", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func DollarTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureError(raw []byte) (*DollarTokenECDSAInvalidSignature, error) {
	out := new(DollarTokenECDSAInvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func DollarTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*DollarTokenECDSAInvalidSignatureLength, error) {
	out := new(DollarTokenECDSAInvalidSignatureLength)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func DollarTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*DollarTokenECDSAInvalidSignatureS, error) {
	out := new(DollarTokenECDSAInvalidSignatureS)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func DollarTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*DollarTokenERC20InsufficientAllowance, error) {
	out := new(DollarTokenERC20InsufficientAllowance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func DollarTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientBalanceError(raw []byte) (*DollarTokenERC20InsufficientBalance, error) {
	out := new(DollarTokenERC20InsufficientBalance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the DollarToken contract.
type DollarTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func DollarTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (dollarToken *DollarToken) UnpackERC20InvalidApproverError(raw []byte) (*DollarTokenERC20InvalidApprover, error) {
	out := new(DollarTokenERC20InvalidApprover)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the DollarToken contract.
type DollarTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func DollarTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (dollarToken *DollarToken) UnpackERC20InvalidReceiverError(raw []byte) (*DollarTokenERC20InvalidReceiver, error) {
	out := new(DollarTokenERC20InvalidReceiver)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func DollarTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (dollarToken *DollarToken) UnpackERC20InvalidSenderError(raw []byte) (*DollarTokenERC20InvalidSender, error) {
	out := new(DollarTokenERC20InvalidSender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func DollarTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (dollarToken *DollarToken) UnpackERC20InvalidSpenderError(raw []byte) (*DollarTokenERC20InvalidSpender, error) {
	out := new(DollarTokenERC20InvalidSpender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the DollarToken contract.
type DollarTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func DollarTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (dollarToken *DollarToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*DollarTokenERC2612ExpiredSignature, error) {
	out := new(DollarTokenERC2612ExpiredSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the DollarToken contract.
type DollarTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func DollarTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (dollarToken *DollarToken) UnpackERC2612InvalidSignerError(raw []byte) (*DollarTokenERC2612InvalidSigner, error) {
	out := new(DollarTokenERC2612InvalidSigner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidAuthorizationTime represents a ERC3009InvalidAuthorizationTime error raised by the DollarToken contract.
type DollarTokenERC3009InvalidAuthorizationTime struct {
	ValidAfter  *big.Int
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func DollarTokenERC3009InvalidAuthorizationTimeErrorID() common.Hash {
	return common.HexToHash("0x4a931c17dee7b777c9cbff49696775decabdf15f0f4299ed982c63de16870b15")
}

// UnpackERC3009InvalidAuthorizationTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func (dollarToken *DollarToken) UnpackERC3009InvalidAuthorizationTimeError(raw []byte) (*DollarTokenERC3009InvalidAuthorizationTime, error) {
	out := new(DollarTokenERC3009InvalidAuthorizationTime)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidAuthorizationTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidSignature represents a ERC3009InvalidSignature error raised by the DollarToken contract.
type DollarTokenERC3009InvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidSignature()
func DollarTokenERC3009InvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0x77c207f4defda98b291ec961b5c4117337ad6395b29d5f627b766bfbb84cc315")
}

// UnpackERC3009InvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidSignature()
func (dollarToken *DollarToken) UnpackERC3009InvalidSignatureError(raw []byte) (*DollarTokenERC3009InvalidSignature, error) {
	out := new(DollarTokenERC3009InvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009UsedAuthorization represents a ERC3009UsedAuthorization error raised by the DollarToken contract.
type DollarTokenERC3009UsedAuthorization struct {
	Authorizer common.Address
	Nonce      [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func DollarTokenERC3009UsedAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x8f7808c1770a7455ad80e90de4a45fff05aec416cd59cd420827199281b8dbcd")
}

// UnpackERC3009UsedAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func (dollarToken *DollarToken) UnpackERC3009UsedAuthorizationError(raw []byte) (*DollarTokenERC3009UsedAuthorization, error) {
	out := new(DollarTokenERC3009UsedAuthorization)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009UsedAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenEnforcedPause represents a EnforcedPause error raised by the DollarToken contract.
type DollarTokenEnforcedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EnforcedPause()
func DollarTokenEnforcedPauseErrorID() common.Hash {
	return common.HexToHash("0xd93c0665d6c96d04a8f174024fc4ddd66c250604aff22bbec808de86dd3637e3")
}

// UnpackEnforcedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EnforcedPause()
func (dollarToken *DollarToken) UnpackEnforcedPauseError(raw []byte) (*DollarTokenEnforcedPause, error) {
	out := new(DollarTokenEnforcedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "EnforcedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenExpectedPause represents a ExpectedPause error raised by the DollarToken contract.
type DollarTokenExpectedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ExpectedPause()
func DollarTokenExpectedPauseErrorID() common.Hash {
	return common.HexToHash("0x8dfc202bcfe9a735b559bee70674422512bc5c30f687046ae8778315fb81da44")
}

// UnpackExpectedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ExpectedPause()
func (dollarToken *DollarToken) UnpackExpectedPauseError(raw []byte) (*DollarTokenExpectedPause, error) {
	out := new(DollarTokenExpectedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ExpectedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the DollarToken contract.
type DollarTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func DollarTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (dollarToken *DollarToken) UnpackInvalidAccountNonceError(raw []byte) (*DollarTokenInvalidAccountNonce, error) {
	out := new(DollarTokenInvalidAccountNonce)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidShortString represents a InvalidShortString error raised by the DollarToken contract.
type DollarTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func DollarTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (dollarToken *DollarToken) UnpackInvalidShortStringError(raw []byte) (*DollarTokenInvalidShortString, error) {
	out := new(DollarTokenInvalidShortString)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableInvalidOwner represents a OwnableInvalidOwner error raised by the DollarToken contract.
type DollarTokenOwnableInvalidOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableInvalidOwner(address owner)
func DollarTokenOwnableInvalidOwnerErrorID() common.Hash {
	return common.HexToHash("0x1e4fbdf7f3ef8bcaa855599e3abf48b232380f183f08f6f813d9ffa5bd585188")
}

// UnpackOwnableInvalidOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableInvalidOwner(address owner)
func (dollarToken *DollarToken) UnpackOwnableInvalidOwnerError(raw []byte) (*DollarTokenOwnableInvalidOwner, error) {
	out := new(DollarTokenOwnableInvalidOwner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableInvalidOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableUnauthorizedAccount represents a OwnableUnauthorizedAccount error raised by the DollarToken contract.
type DollarTokenOwnableUnauthorizedAccount struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func DollarTokenOwnableUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0x118cdaa7a341953d1887a2245fd6665d741c67c8c50581daa59e1d03373fa188")
}

// UnpackOwnableUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func (dollarToken *DollarToken) UnpackOwnableUnauthorizedAccountError(raw []byte) (*DollarTokenOwnableUnauthorizedAccount, error) {
	out := new(DollarTokenOwnableUnauthorizedAccount)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the DollarToken contract.
type DollarTokenSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func DollarTokenSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (dollarToken *DollarToken) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*DollarTokenSafeCastOverflowedUintDowncast, error) {
	out := new(DollarTokenSafeCastOverflowedUintDowncast)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenStringTooLong represents a StringTooLong error raised by the DollarToken contract.
type DollarTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func DollarTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (dollarToken *DollarToken) UnpackStringTooLongError(raw []byte) (*DollarTokenStringTooLong, error) {
	out := new(DollarTokenStringTooLong)
	if err := dollarToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSupplyTooLarge represents a SupplyTooLarge error raised by the DollarToken contract.
type DollarTokenSupplyTooLarge struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SupplyTooLarge()
func DollarTokenSupplyTooLargeErrorID() common.Hash {
	return common.HexToHash("0x20dfe2fde551d2d949d45b6e8f68ebda693db907713615860dd3a15187dd44a9")
}

// UnpackSupplyTooLargeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SupplyTooLarge()
func (dollarToken *DollarToken) UnpackSupplyTooLargeError(raw []byte) (*DollarTokenSupplyTooLarge, error) {
	out := new(DollarTokenSupplyTooLarge)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SupplyTooLarge", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMetaData contains all meta data concerning the Minter contract.
var MinterMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"uint32[3]\",\"name\":\"depths\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"admin\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"dailyLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64[3]\",\"name\":\"room\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"authorizationUsed\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"burn\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"burnDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"name\":\"burnFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn[]\",\"name\":\"orders\",\"type\":\"tuple[]\"}],\"name\":\"burnMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"cancel\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"checkpointSize\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"due\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structIInbox.Cursor[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"depths\",\"outputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"\",\"type\":\"uint32[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"fee\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"\",\"type\":\"uint128\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"isConsumed\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"name\":\"isMonitor\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"isVoid\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"minimum\",\"outputs\":[{\"internalType\":\"uint48\",\"name\":\"\",\"type\":\"uint48\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"readyAt\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"schedule\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newAdmin\",\"type\":\"address\"}],\"name\":\"setAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"setMonitor\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"newSigners\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"newThreshold\",\"type\":\"uint8\"}],\"name\":\"setSigners\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint48\",\"name\":\"newMinimum\",\"type\":\"uint48\"},{\"internalType\":\"uint128\",\"name\":\"newFee\",\"type\":\"uint128\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"signers\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"due\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structIInbox.Cursor[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"dailyLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64[3]\",\"name\":\"room\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"threshold\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"timelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"}],\"name\":\"AdminSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Cancelled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Executed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"MonitorSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"kind\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"amount\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"uint40\",\"name\":\"detail\",\"type\":\"uint40\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"previous\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"refused\",\"type\":\"bool\"}],\"name\":\"RefusalSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"indexed\":false,\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Scheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"}],\"name\":\"SignersSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"enumIMinter.SkipReason\",\"name\":\"reason\",\"type\":\"uint8\"}],\"name\":\"Skipped\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"fee\",\"type\":\"uint128\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"AuthorizationExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationUsed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"BadAuthorization\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadDepths\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"signers\",\"type\":\"uint256\"}],\"name\":\"BadThreshold\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recovered\",\"type\":\"address\"}],\"name\":\"NotASigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"NotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"NotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"RunPastCheckpoint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"lapsedAt\",\"type\":\"uint256\"}],\"name\":\"ScheduleLapsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SignersNotAscending\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"}],\"name\":\"TooFewSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"expected\",\"type\":\"uint256\"}],\"name\":\"WrongChain\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAddress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroTimelock\",\"type\":\"error\"}]",
	ID:  "19cc30336a2eb0fd9112da997e65246692",
	Bin: "0x61022080604052346109a857617525803803809161001d82856109c4565b83398101906020818303126109a8578051906001600160401b0382116109a85701906101c0828203126109a8576040519161018083016001600160401b038111848210176107fc5760405280518352610078602082016109e7565b916020840192835261008c604083016109e7565b926040850193845281607f840112156109a85760405193606085016001600160401b038111868210176107fc5760405260c08401858482116109a85760608601905b8282106109ac5750506100e790606088019687526109fb565b6080870190815260e08501519091906001600160401b0381116109a85784610110918701610a0c565b60a088019081526101008601519460ff861686036109a85760c0890195865261013c6101208801610a7b565b9260e08a019384526101516101408901610a7b565b946101008b019586526101676101608a016109e7565b6101208c019081526101808a01519093906001600160401b0381116109a8578a61014061019e8f9d946101a0946101a99601610a0c565b9c019b8c52016109fb565b6101608c0190815260405190929061157c8082016001600160401b038111838210176107fc578291615fa9833903905ff090811561099d57604051916101f06040846109c4565b6007835260208301936654726573746c6560c81b8552604051966102156040896109c4565b600188526020880196603160f81b885263ffffffff8151161561098e575163ffffffff16608052516001600160a01b0316801561097f575f80546001600160a01b031916821781557f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c9080a25f5b8d5180518210156102ed57600191906001600160a01b03906102a6908390610a8f565b5116805f528260205260405f208360ff198254161790557fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610283565b50508e9c508d630f42400066ffffffffffff001960035416176003558d514614801561096d575b61095e57519263ffffffff845116158015610944575b8015610927575b6109185763ffffffff82511615610909576001600160a01b0392831660a0528d5160c0528b51831660e05251909116610100525163ffffffff16610120525f90815b600381106108df5750506004555f5b600360ff8216106108a5575061039781610aee565b6101e0526103a484610aee565b6102005251902091826101a052519020806101c05246610160526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a0815261040f60c0826109c4565b5190206101405230610180525193518451949060ff811660038110801561089c575b801561088f575b610878575f5b600f54811015610492577f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8028101546001600160a01b03165f908152601060205260409020805460ff1916905560010161043e565b5087965f805b82821061081057505083519290506001600160401b0383116107fc576801000000000000000083116107fc57600f5483600f558084106107d1575b50602084019283600f5f5260205f205f5b8381106107b4575050600e805460ff60401b1916604094851b68ff0000000000000000161790555050805181815293519084018190526060840192905f5b818110610795575050509180917fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf9360208301520390a15190516001600160401b0391821691811690818318828410028218643a35294400610587600a830483610b59565b106107835750916040917f370e96a89193a7eaab74f8acb345d8f08e199eee1dbfa9befd2ea6c82afe3c98936105c56105be610b7a565b9190610c44565b60175490916001600160c01b0319906105dd90610c44565b426018819055610e1090045f52601960209081526001600160801b03196001600160801b0390941660809590951b600160801b600160c01b03169490941760c09190911b919091161716841791851b6fffffffffffffffff000000000000000016919091176017558351928352820152a15f5b600360ff821610610735576040516153339081610c7682396080518181816107240152610d33015260a05181818161022a015281816111fc01528181611c8a01528181611f8b015281816147630152614c5c015260c0518181816103d80152818161123601528181611bbf0152611ebf015260e051818181610cf20152614c1c015261010051818181610ca10152614bf60152610120518161187901526101405181614a0101526101605181614abe015261018051816149d201526101a05181614a5001526101c05181614a7601526101e051816114ee015261020051816115180152f35b82518251610752918391309146916001600160a01b031690610aa3565b600382101561076f5781600191601260ff94841b01550116610650565b634e487b7160e01b5f52603260045260245ffd5b6309e74dbb60e01b5f5260045260245ffd5b82516001600160a01b0316855260209485019490920191600101610522565b82516001600160a01b0316818301556020909201916001016104e4565b600f5f52838060205f20019103905f5b8281106107ef5750506104d3565b5f828201556001016107e1565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b036108228388610a8f565b51166001600160a01b0390911610156108695760016001600160a01b036108498388610a8f565b511691825f52601060205260405f208260ff198254161790550190610498565b63af39015160e01b5f5260045ffd5b869063b8f1f4df60e01b5f5260045260245260445ffd5b508660011c811115610438565b50868111610431565b60c05160e0516108c29183916001600160a01b0316903046610aa3565b600382101561076f5781600191600660ff94841b01550116610382565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b19161793019101610373565b631039347b60e11b5f5260045ffd5b6381150ab760e01b5f5260045ffd5b5063ffffffff60408501511663ffffffff60208601511611610331565b5063ffffffff60208501511663ffffffff8551161161032a565b63c4c321d160e01b5f5260045ffd5b508b516001600160a01b031615610314565b63d92e233d60e01b5f5260045ffd5b6350c0eb2960e11b5f5260045ffd5b6040513d5f823e3d90fd5b5f80fd5b602080916109b9846109fb565b8152019101906100ce565b601f909101601f19168101906001600160401b038211908210176107fc57604052565b51906001600160a01b03821682036109a857565b519063ffffffff821682036109a857565b9080601f830112156109a8578151916001600160401b0383116107fc578260051b9060405193610a3f60208401866109c4565b84526020808501928201019283116109a857602001905b828210610a635750505090565b60208091610a70846109e7565b815201910190610a56565b51906001600160401b03821682036109a857565b805182101561076f5760209160051b010190565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610ae860c0826109c4565b51902090565b601f815111610b19576020815191015160208210610b0a571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fd5b91908203918211610b6657565b634e487b7160e01b5f52601160045260245ffd5b60185490610b888242610b59565b6017549190604083901c6001600160401b03168082029180159083049091141715610b665760288360c01c91048103908111150290610e108042049404926019610bd28587610b59565b1015610c3b5792939260801c6001600160401b03165b84841180610c30575b15610c2957601819840190848211610b6657610c19915f52601960205260405f205490610b59565b928015610b66575f190192610be8565b9350909150565b506019841015610bf1565b505f9350909150565b6001600160401b038111610c5e576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffdfe61010060405260033611610011575f80fd5b5f5f3560e01c8063046f7da21461307e57806307ab54c114612a0e578063162ce8bc146129b8578063200d2ed2146127c657806324b3d2a01461263c578063251dbc011461210657806326eb0f4a14612074578063313a737a14611e875780633e002a5e14611a915780633e7fa1e014611a6857806342cde4e814611a4457806346f0975a146119a157806352d6804d14611978578063562aa2011461192e5780635a2bf4c6146118c05780635c975abb1461189d578063643fabca1461185c578063704b6c02146116b85780638456cb59146115ec57806384b0196e146114d45780638856256b14611175578063900cf0cf1461114d57806396c1e522146110af578063bd36d2a314610ef0578063bea2080114610ec6578063bf5f154314610e42578063c4d252f514610db3578063ce11e6ab14610d8a578063d113b95c14610d57578063d33219b414610d16578063d598215b14610cc5578063d6c0b2c414610c74578063daf3f08b1461078a578063db26e34d1461067a578063ddca3f4314610647578063de242ff41461061d578063e0054c5a146105c2578063e01940f314610578578063e7ff0529146103fb578063e9518196146103c0578063f4287aba14610318578063f851a440146102e5578063f8fa4257146102515763fc0c546a146101fe575f80fd5b3461024e578060031936011261024e57602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b80fd5b503461024e57604060031936011261024e5761026b613338565b610273613348565b9160038210156102b8576020600180858567ffffffffffffffff66ffffffffffffff8360081c16165f52601a01845260ff60405f205491161c16146040519015158152f35b807f4e487b7100000000000000000000000000000000000000000000000000000000602492526032600452fd5b503461024e578060031936011261024e5773ffffffffffffffffffffffffffffffffffffffff6020915416604051908152f35b503461024e57604060031936011261024e5761033261335f565b61033a613348565b90610343613886565b60175467ffffffffffffffff811667ffffffffffffffff83161190811561039f575b50610377579061037491613f26565b80f35b6004837fefadffe6000000000000000000000000000000000000000000000000000000008152fd5b67ffffffffffffffff915060401c1667ffffffffffffffff8316115f610365565b503461024e578060031936011261024e5760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b503461024e57604060031936011261024e5761041561335f565b9061041e613348565b90610427613886565b61043036613665565b61043d604051918261343e565b36815281602082019261024e5750365f83375f6020368301015251902091825f52600260205260405f205492831561054d57834210610521576212750084018094116104f4578342116104c8576104c69350805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2613f26565b005b837f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b837f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7fa24e530a000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b503461024e57602060031936011261024e5760ff604060209273ffffffffffffffffffffffffffffffffffffffff6105ae61311e565b168152601e84522054166040519015158152f35b503461024e5760c060031936011261024e576105dc61311e565b9060807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdc36011261024e57602061061560a4358461379c565b604051908152f35b503461024e578060031936011261024e5760e06106386136ea565b6106456040518092613203565bf35b503461024e578060031936011261024e5760206fffffffffffffffffffffffffffffffff60035460381c16604051908152f35b503461024e57602060031936011261024e5760043567ffffffffffffffff8111610786576106ac9036906004016132c1565b90916106b6613886565b6106bf82613665565b916106cd604051938461343e565b80835260208301903681860111610782578461077783604096846020997f57ea40c98f2a8f6e0a778179eed2e6fa403f3c13c9dcae1b65ef18c33678bcb097375f89868301015251902095869561074a63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164261369f565b87825260028a528282205586815260028952205491604051938493845260408985015260408401916136ac565b0390a2604051908152f35b5f80fd5b5080fd5b503461024e57604060031936011261024e5760043567ffffffffffffffff8111610786576107bc9036906004016130ed565b9160243560ff811691828203610782576107d4613886565b6107dd36613665565b6107ea604051918261343e565b36815281602082019261024e5750365f83375f60203683010152519020805f52600260205260405f20548015610c4857804210610c1d576212750081018091116104f457804211610bf25750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a267ffffffffffffffff8411610aa1578360051b92602084019461088e604051968761343e565b85526020850190819481019036821161078257915b818310610bc557505050835192600383108015610bbc575b8015610baf575b610b7f575f5b600f548110156109465760019073ffffffffffffffffffffffffffffffffffffffff817f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8020154165f52601060205260405f207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff008154169055016108c8565b5084935f805b828210610ace5750505083519067ffffffffffffffff8211610aa157680100000000000000008211610aa15781600f5481600f55808210610a60575b5050600f5f525f5b828110610a16577fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf610a0b8787877fffffffffffffffffffffffffffffffffffffffffffffff00ffffffffffffffff68ff0000000000000000600e549260401b16911617600e556040519283926040845260408401906132ef565b9060208301520390a1005b600190602073ffffffffffffffffffffffffffffffffffffffff845116930192817f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac802015501610990565b035f5b818110610a7257839150610988565b5f8482017f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8020155600101610a63565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff80610aee848a613c3e565b511691161015610b5757600173ffffffffffffffffffffffffffffffffffffffff610b198389613c3e565b511691825f52601060205260405f20827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00825416179055019061094c565b7faf390151000000000000000000000000000000000000000000000000000000005f5260045ffd5b50507fb8f1f4df000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b508360011c8311156108c2565b508383116108bb565b823573ffffffffffffffffffffffffffffffffffffffff81168103610782578152602092830192016108a3565b7f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b507fa24e530a000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b503461024e578060031936011261024e57602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b503461024e578060031936011261024e57602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b503461024e578060031936011261024e57602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b503461024e578060031936011261024e5761037473ffffffffffffffffffffffffffffffffffffffff8254164790613b99565b503461024e578060031936011261024e57610120610da66135eb565b6106456040518092613141565b503461024e57602060031936011261024e57600435610dd0613886565b8082526002602052604082205415610e175780825260026020528160408120557fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb708280a280f35b7fa24e530a000000000000000000000000000000000000000000000000000000008252600452602490fd5b503461024e578060031936011261024e5760609081604051610e64828261343e565b3690376040519063ffffffff6004548181168452818160201c16602085015260401c166040830152610e96838361343e565b6040519190825b60038210610eaa57505050f35b60208060019263ffffffff865116815201930191019091610e9d565b503461024e57602060031936011261024e5760406020916004358152600283522054604051908152f35b503461024e57604060031936011261024e576004359065ffffffffffff821691828103610786576024356fffffffffffffffffffffffffffffffff81169283820361078257610f3d613886565b610f4636613665565b610f53604051918261343e565b36815281602082019261024e5750365f83375f60203683010152519020805f52600260205260405f20548015610c4857804210610c1d576212750081018091116104f457804211610bf25750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2831580156110a1575b61106757917f431260ad1bd7f1c587749cc0c7bf87c806b691d511f11f2a53da8b63cadabc6493916040937fffffffffffffffffff00000000000000000000000000000000000000000000ff66ffffffffffff0076ffffffffffffffffffffffffffffffff000000000000006003549360381b169360081b169116171760035582519182526020820152a1005b837fa8cc372f000000000000000000000000000000000000000000000000000000005f526004526001602452643a3529440060445260645ffd5b50643a352944008411610fda565b503461024e5773ffffffffffffffffffffffffffffffffffffffff7ffa473e61110eaa547b55e2e9925734e12a5b708649faf1fda786caddd9fef99560206110f636613285565b9390611100613886565b1692838552601e825261114181604087209060ff7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0083541691151516179055565b6040519015158152a280f35b503461024e578060031936011261024e57602067ffffffffffffffff600e5416604051908152f35b50602060031936011261024e5760043567ffffffffffffffff811161078657366023820112156107865780600401359167ffffffffffffffff831161024e573660248460071b8401011161024e5760035460ff81166114ac5783156114845760381c6fffffffffffffffffffffffffffffffff166111f38185613a6c565b340361144b57507f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff169183917f00000000000000000000000000000000000000000000000000000000000000009190805b84811015611447578060071b83019060448201358581036114175750606482013573ffffffffffffffffffffffffffffffffffffffff811681036107825760248301359265ffffffffffff60035460081c168085108015611409575b6113d157506112c382614ba5565b61138f5790608461131c9273ffffffffffffffffffffffffffffffffffffffff604051936112f085613422565b6002855233602086015216604084015265ffffffffffff861660608401525f6080840152013590614f4c565b863b1561078257604051917f1e9a695000000000000000000000000000000000000000000000000000000000835233600484015260248301525f82604481838b5af191821561138457600192611374575b5001611259565b5f61137e9161343e565b8761136d565b6040513d5f823e3d90fd5b73ffffffffffffffffffffffffffffffffffffffff827ff66e9048000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b847fa8cc372f000000000000000000000000000000000000000000000000000000005f52600452602452643a3529440060445260645ffd5b50643a3529440085116112b5565b85907f24497bc3000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b5080f35b9061145860449285613a6c565b7f23b18f5f00000000000000000000000000000000000000000000000000000000825234600452602452fd5b6004827fade576c5000000000000000000000000000000000000000000000000000000008152fd5b6004827fa792dfa3000000000000000000000000000000000000000000000000000000008152fd5b503461024e578060031936011261024e57611590906115127f0000000000000000000000000000000000000000000000000000000000000000614b18565b9061153c7f0000000000000000000000000000000000000000000000000000000000000000614b18565b90602061159e60405193611550838661343e565b8385525f3681376040519687967f0f00000000000000000000000000000000000000000000000000000000000000885260e08589015260e088019061338b565b90868203604088015261338b565b904660608601523060808601528260a086015284820360c08601528080855193848152019401925b8281106115d557505050500390f35b8351855286955093810193928101926001016115c6565b503461024e578060031936011261024e57338152600160205260ff6040822054161580611697575b61166b5760017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff006003541617600355337f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2588280a280f35b807f022cdd0e000000000000000000000000000000000000000000000000000000006024925233600452fd5b5073ffffffffffffffffffffffffffffffffffffffff815416331415611614565b503461024e57602060031936011261024e576116d261311e565b906116db613886565b6116e436613665565b6116f1604051918261343e565b36815281602082019261024e5750365f83375f6020368301015251902090815f52600260205260405f205491821561054d57824210611830576212750083018093116104f4578242116118045773ffffffffffffffffffffffffffffffffffffffff9250805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a21680156117dc57807fffffffffffffffffffffffff00000000000000000000000000000000000000005f5416175f557f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2005b7fd92e233d000000000000000000000000000000000000000000000000000000005f5260045ffd5b827f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b827f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b503461024e578060031936011261024e57602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b503461024e578060031936011261024e57602060ff600354166040519015158152f35b503461024e57604060031936011261024e576118da613338565b9067ffffffffffffffff6118ec613348565b168015159182611904575b6020836040519015158152f35b90915060038310156102b8575067ffffffffffffffff60209260011b601101541610155f806118f7565b503461024e57602060031936011261024e5760ff604060209273ffffffffffffffffffffffffffffffffffffffff61196461311e565b168152600184522054166040519015158152f35b503461024e578060031936011261024e57602065ffffffffffff60035460081c16604051908152f35b503461024e578060031936011261024e5760405180916020600f54928381520191600f82527f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac802915b818110611a1857611a1485611a008187038261343e565b6040519182916020835260208301906132ef565b0390f35b825473ffffffffffffffffffffffffffffffffffffffff168452602090930192600192830192016119e9565b503461024e578060031936011261024e57602060ff600e5460401c16604051908152f35b503461024e578060031936011261024e57610180611a84613570565b6106456040518092613198565b5060e060031936011261024e57611aa661311e565b9060807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdc36011261024e5760a4359160c43567ffffffffffffffff8111611e8357611af59036906004016132c1565b60039291925460ff8116611e5b576fffffffffffffffffffffffffffffffff9060381c16803403611e2c575084421015611e00576084359273ffffffffffffffffffffffffffffffffffffffff831692838652600b6020526040862085875260205260ff604087205416611dd057611bb2869785611bb896979852600b60205260408920888a526020526040892060017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff008254161790558261379c565b90613a7f565b15611da5577f0000000000000000000000000000000000000000000000000000000000000000604435818103611d775750506064359173ffffffffffffffffffffffffffffffffffffffff8316808403610782576024359365ffffffffffff60035460081c168086108015611d69575b611d315750611c3690614ba5565b611d0657604051611c739291611c4b82613422565b60028252846020830152604082015265ffffffffffff851660608201525f6080820152614f4c565b73ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001691823b156107825760445f928360405195869485937f1e9a6950000000000000000000000000000000000000000000000000000000008552600485015260248401525af1801561138457611cfc575080f35b5f6103749161343e565b7ff66e9048000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b857fa8cc372f000000000000000000000000000000000000000000000000000000005f52600452602452643a3529440060445260645ffd5b50643a352944008611611c28565b7f24497bc3000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b7f9a02837a000000000000000000000000000000000000000000000000000000008352600452602482fd5b60448686867f98de5035000000000000000000000000000000000000000000000000000000008352600452602452fd5b602484867f3d91b05f000000000000000000000000000000000000000000000000000000008252600452fd5b7f23b18f5f00000000000000000000000000000000000000000000000000000000855234600452602452604484fd5b6004857fa792dfa3000000000000000000000000000000000000000000000000000000008152fd5b8280fd5b50608060031936011261024e5760035460ff81166114ac576fffffffffffffffffffffffffffffffff9060381c1680340361204557507f0000000000000000000000000000000000000000000000000000000000000000602435818103611d77578260443573ffffffffffffffffffffffffffffffffffffffff8116808203610782576004359165ffffffffffff60035460081c168084108015612037575b611fff5750611f3490614ba5565b611d0657604051611f7491611f4882613422565b60028252336020830152604082015265ffffffffffff831660608201525f608082015260643590614f4c565b73ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690813b15610782575f916044839260405194859384927f1e9a695000000000000000000000000000000000000000000000000000000000845233600485015260248401525af1801561138457611cfc575080f35b837fa8cc372f000000000000000000000000000000000000000000000000000000005f52600452602452643a3529440060445260645ffd5b50643a352944008411611f26565b7f23b18f5f00000000000000000000000000000000000000000000000000000000825234600452602452604490fd5b503461024e5773ffffffffffffffffffffffffffffffffffffffff7fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c760206120bb36613285565b93906120c5613886565b16928385526001825261114181604087209060ff7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0083541691151516179055565b346107825760206003193601126107825760043567ffffffffffffffff8111610782578060040190803603916101c060031984011261078257612147613886565b61215036613665565b61215d604051918261343e565b3681526020810190365f83375f60203683010152519020805f52600260205260405f20548015610c4857804210610c1d576212750081018091116104f457804211610bf25750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a260ff6003541615612614576121e981613912565b67ffffffffffffffff80600e541691160361235d57602482015f5b60ff81169060038210156123b25761221c828461355f565b35906003811015612385578060011b9260128460110194019283540361235d5760600286019161224e60848401613912565b9260a48101356fffffffffffffffffffffffffffffffff81168091036107825760ff956fffffffffffffffffffffffffffffffff6123539261231267ffffffffffffffff60019981604051916122a3836133ea565b168082525f60208301526040820194855260c49890980135606090910190815285547fffffffffffffffffffffffffffffffff0000000000000000000000000000000016919097167fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff16178455565b5182546fffffffffffffffffffffffffffffffff16911660801b7fffffffffffffffffffffffffffffffff0000000000000000000000000000000016179055565b5190550116612204565b7f0f5bec00000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd5b83866101a4870185885f5b6123c78487613a08565b90508110156124425760406123e6826123e0878a613a08565b90613a5c565b0135906123ff6123fa826123e0888b613a08565b613968565b9160038310156123855760019267ffffffffffffffff61242e6020612428866123e08c8f613a08565b01613912565b165f52601a0160205260405f2055016123bd565b50849084600e549467ffffffffffffffff86169567ffffffffffffffff87146104f45767ffffffffffffffff60017fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000009801169687911617600e556060604051956020875267ffffffffffffffff6124bd6101e0890197613376565b16602088015260408701375f6084840160a087015b600383106125bd575050507fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdd9035910181121561078257016024600482013591019167ffffffffffffffff82116107825760608202360383136107825781906101c08086015252610200830191905f905b80821061257357857fcc87be923c4d977086f358ed2d9bb6640c0461a2238e151d3183a38ba7d2b3aa86860387a2005b90919283359060ff82168092036107825760608160019382935267ffffffffffffffff6125a260208901613376565b16602082015260408701356040820152019401920190612543565b67ffffffffffffffff6125cf83613376565b1681526020820135906fffffffffffffffffffffffffffffffff82168092036107825760608160019360208394015260408501356040820152019201920191906124d2565b7f733169a2000000000000000000000000000000000000000000000000000000005f5260045ffd5b346107825760c0600319360112610782573660c411610782576040516060612664818361343e565b803683376004915f5b60ff811660038110156127285760038110156126fc5760ff91816126f460019360061b88016040516020808201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af845267ffffffffffffffff6126d082613376565b1660408401520135898201528881526126ea60808261343e565b519020918661355f565b52011661266d565b6032857f4e487b71000000000000000000000000000000000000000000000000000000005f525260245ffd5b828467ffffffffffffffff600e5416906040516020810190815f905b600382106127b05760206106158787878782815261276360808261343e565b5190209060405191858301937ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598855260408401528183015281526127a860808261343e565b5190206139c7565b6020806001928951815201970191019095612744565b34610782575f600319360112610782576040516127e2816133ce565b5f81525f60208201525f60408201526060808201526127ff61347f565b608082015261280c6134c5565b60a082015260c061281b613511565b91015260ff60035416600e546040519182836020600f549283815201600f5f527f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac802925f5b8181106129895750506128749250038461343e565b61287c6135eb565b612884613570565b9061288d6136ea565b946040519361289b856133ce565b1515845260ff602085019567ffffffffffffffff8116875281604087019160401c168152606086019283526080860193845260a0860194855260c0860197885267ffffffffffffffff604051976020895261042089019751151560208a01525116604088015251166060860152519261040060808601528351809152602061044086019401905f5b81811061295d5750505093612951611a149261294586975160a0880190613141565b516101c0860190613198565b51610340840190613203565b825173ffffffffffffffffffffffffffffffffffffffff16865260209586019590920191600101612923565b845473ffffffffffffffffffffffffffffffffffffffff1683526001948501948894506020909301920161285f565b346107825760406003193601126107825773ffffffffffffffffffffffffffffffffffffffff6129e661311e565b165f52600b60205260405f206024355f52602052602060ff60405f2054166040519015158152f35b346107825760406003193601126107825760043567ffffffffffffffff811161078257612a3f9036906004016130ed565b60243567ffffffffffffffff811161078257806004019060643691011161078257601d5443146130565743601d5560ff6003541661302e577f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005c6130065760017f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d81159182612fde57600e54604081901c60ff169067ffffffffffffffff165f5b838110612d54575050505f925f5b60ff8116946003861015612d02576003821015612385578160011b6011019067ffffffffffffffff82541684612385578835907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff218a360301821215610782578792612b918a612b8c8d8b60ff612b856123fa86612b7f612b7a8267ffffffffffffffff9e890161354e565b613912565b9c613927565b16916138d2565b61354e565b612b9a81613912565b8486169485911611612cd657612bc890612bc1612bb78d8d613927565b6020810190613976565b91896140d1565b908015612cc1575b9985549267ffffffffffffffff84169285841015612caf57159081612c97575b50612c63575050916001939167ffffffffffffffff60ff969460401c1610612c1d575b50505b0116612aef565b81547fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff1660409190911b6fffffffffffffffff0000000000000000161790558880612c13565b9091507f9c559793000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b905067ffffffffffffffff8460401c1611158d612bf0565b5050505050505050600160ff91612c16565b508167ffffffffffffffff8654161415612bd0565b8a7f614bba47000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b15612d2c575f7f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d005b7ff2ce93c5000000000000000000000000000000000000000000000000000000005f5260045ffd5b612d66818589949799989695986138d2565b92612d7460c0850185613976565b97909360418906612fb25760418904828110612f8257506060966040519a612d9c898d61343e565b88368d375f5b60ff81166003811015612e2f5760ff918e612e27838e612dc58f9660019761354e565b90604051906020808301937f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af855267ffffffffffffffff612e0582613376565b1660408501520135818301528152612e1e60808261343e565b5190209261355f565b520116612da2565b505098965098919492969099604051602081019182905f915b60038310612f6c57505050908183612eae949352612e6760808261343e565b519020906040519060208201927ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59884528960408401528183015281526127a860808261343e565b915f90815b838310612eca575050505050600101919091612ae1565b60418301908184116104f457612eef612ee8612ef8938688876140b9565b9088614ae4565b90939193615288565b73ffffffffffffffffffffffffffffffffffffffff8083169116811115610b5757805f52601060205260ff60405f20541615612f41575091604181018091116104f45791612eb3565b7fa0296092000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b6020806001928451815201920192019190612e48565b90507f59b8466f000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b887f2208c629000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4c3218ea000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f3ee5aeb5000000000000000000000000000000000000000000000000000000005f5260045ffd5b7fa792dfa3000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f97ede04a000000000000000000000000000000000000000000000000000000005f5260045ffd5b34610782575f60031936011261078257613096613886565b60035460ff811615612614577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00166003557f62451d457bc659158be6e6247f56ec1df424a5c7597f71c20c2bc44e0965c8f95f80a1005b9181601f840112156107825782359167ffffffffffffffff8311610782576020808501948460051b01011161078257565b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361078257565b905f905b6003821061315257505050565b602060606001926040865167ffffffffffffffff81511683526fffffffffffffffffffffffffffffffff8582015116858401520151604082015201930191019091613145565b905f905b600382106131a957505050565b602060806001926060865167ffffffffffffffff815116835267ffffffffffffffff8582015116858401526fffffffffffffffffffffffffffffffff6040820151166040840152015160608201520193019101909161319c565b6080809167ffffffffffffffff815116845267ffffffffffffffff602082015116602085015267ffffffffffffffff604082015116604085015267ffffffffffffffff6060820151166060850152015191015f905b6003821061326557505050565b60208060019267ffffffffffffffff865116815201930191019091613258565b60031960409101126107825760043573ffffffffffffffffffffffffffffffffffffffff81168103610782579060243580151581036107825790565b9181601f840112156107825782359167ffffffffffffffff8311610782576020838186019501011161078257565b90602080835192838152019201905f5b81811061330c5750505090565b825173ffffffffffffffffffffffffffffffffffffffff168452602093840193909201916001016132ff565b6004359060ff8216820361078257565b6024359067ffffffffffffffff8216820361078257565b6004359067ffffffffffffffff8216820361078257565b359067ffffffffffffffff8216820361078257565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b60e0810190811067ffffffffffffffff821117610aa157604052565b6080810190811067ffffffffffffffff821117610aa157604052565b6060810190811067ffffffffffffffff821117610aa157604052565b60a0810190811067ffffffffffffffff821117610aa157604052565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff821117610aa157604052565b60405190606061348f818461343e565b825f5b82811061349e57505050565b6020906040516134ad81613406565b5f81525f838201525f60408201528184015201613492565b6040519060606134d5818461343e565b825f5b8281106134e457505050565b6020906040516134f3816133ea565b5f81525f838201525f60408201525f606082015281840152016134d8565b6040519061351e82613422565b815f81525f60208201525f60408201525f606082015260806040519161354560608461343e565b60603684370152565b9060038110156123855760061b0190565b9060038110156123855760051b0190565b6135786134c5565b5060405161358581613406565b60115f825b600382106135985750505090565b600260206001926040516135ab816133ea565b865467ffffffffffffffff8116825267ffffffffffffffff8160401c168483015260801c604082015284870154606082015281520193019101909161358a565b6135f361347f565b5060405161360081613406565b60055f825b600382106136135750505090565b6002602060019260405161362681613406565b6fffffffffffffffffffffffffffffffff875467ffffffffffffffff8116835260401c1683820152848701546040820152815201930191019091613605565b67ffffffffffffffff8111610aa157601f017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe01660200190565b919082018092116104f457565b601f82602094937fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe093818652868601375f8582860101520116010190565b6136f2613511565b9067ffffffffffffffff61374681613708613c5f565b91908161373160175492828416908360208c019560401c168552818b5281039081111502613e67565b16604088015251169081039081111502613e67565b16606083015260808201905f5b60ff81166003811015613796578160019167ffffffffffffffff61378b61378361377e60ff97613eb3565b613e67565b92885161355f565b911690520116613753565b50509050565b906064359173ffffffffffffffffffffffffffffffffffffffff8316918284036107825761388393506040519273ffffffffffffffffffffffffffffffffffffffff602085019316835260443560408501526060840152602435608084015260843560a084015260c083015260c0825261381760e08361343e565b6127a860408051809360208201957ff0053787fc56f594b5371048cd2ba0d8c179a987e4ce9a77fd1728218e615f2d87525180918484015e81015f8382015203017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0810183528261343e565b90565b73ffffffffffffffffffffffffffffffffffffffff5f541633036138a657565b7f17a84242000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b91908110156123855760051b810135907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff2181360301821215610782570190565b3567ffffffffffffffff811681036107825790565b9060038110156123855760051b810135907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc181360301821215610782570190565b3560ff811681036107825790565b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe181360301821215610782570180359067ffffffffffffffff82116107825760200191813603831361078257565b6042906139d26149bb565b90604051917f19010000000000000000000000000000000000000000000000000000000000008352600283015260228201522090565b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe181360301821215610782570180359067ffffffffffffffff82116107825760200191606082023603831361078257565b9190811015612385576060020190565b818102929181159184041417156104f457565b929190833b613af65790613a939291614ae4565b506004811015613ac957159182613aa957505090565b73ffffffffffffffffffffffffffffffffffffffff919250811691161490565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd5b60647fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f855f9660209896604051967f1626ba7e0000000000000000000000000000000000000000000000000000000088526004880152604060248801528160448801528587013786848287010152011601915afa7f1626ba7e000000000000000000000000000000000000000000000000000000005f5114601f3d11161690565b814710613c0e575f80809373ffffffffffffffffffffffffffffffffffffffff829483604051613bca60208261343e565b52165af115613bd557565b3d15613be6576040513d5f823e3d90fd5b7fd6bda275000000000000000000000000000000000000000000000000000000005f5260045ffd5b50477fcf479181000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b80518210156123855760209160051b010190565b919082039182116104f457565b60185490613c6d8242613c52565b906028613c8b6017549367ffffffffffffffff8560401c1690613a6c565b048260c01c908103908111150290610e108042049404926019613cae8587613c52565b1015613d555792939260801c67ffffffffffffffff165b84841180613d4a575b15613d43577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe78401908482116104f457613d14915f52601960205260405f205490613c52565b9280156104f4577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0192613cc5565b9350909150565b506019841015613cce565b505f9350909150565b90600182015491613d6f8342613c52565b916028613d8c83549467ffffffffffffffff8660401c1690613a6c565b048360c01c908103908111150290610e108042049504936019613daf8688613c52565b1015613e5c5793946002939093019360801c67ffffffffffffffff165b85841180613e51575b15613e49577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe78401908482116104f457613e1a915f528560205260405f205490613c52565b9280156104f4577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0192613dcc565b945091509150565b506019841015613dd5565b5092509250505f9190565b67ffffffffffffffff8111613e835767ffffffffffffffff1690565b7f6dfcc650000000000000000000000000000000000000000000000000000000005f52604060045260245260445ffd5b613ebd6017613d5e565b91906017549067ffffffffffffffff8083169260401c168260ff829516613efc575b505081039081111502918103908111150290818082109118021890565b613f12919450613f1d929350600a810490613c52565b92600a810490613c52565b91905f80613edf565b67ffffffffffffffff169067ffffffffffffffff811690818310828418028218643a35294400613f59600a830483613c52565b1061408e5750916040917f370e96a89193a7eaab74f8acb345d8f08e199eee1dbfa9befd2ea6c82afe3c9893613f99613f926017613d5e565b9190613e67565b906fffffffffffffffffffffffffffffffff77ffffffffffffffff000000000000000000000000000000007fffffffffffffffff000000000000000000000000000000000000000000000000613ff160175494613e67565b60c01b169360801b169116171760175542601855610e1042045f526019602052835f2080549055827fffffffffffffffffffffffffffffffffffffffffffffffff000000000000000060175416176017557fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff6fffffffffffffffff000000000000000060175492861b1691161760175582519182526020820152a1565b7f09e74dbb000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b90939293848311610782578411610782578101920390565b909391936003821015612385578160011b90603485066149885784158015614965575b61495b5767ffffffffffffffff93949561410d82613912565b96836011015497868916968791160367ffffffffffffffff81116104f45767ffffffffffffffff1691826034810204603414831517156104f457816034840211614928579061416a91816141646034860282613c52565b916140b9565b60a052608052601283019461418560a0516080518854614b6f565b6020840135036148f9575f60e081905297906141a086613eb3565b60ff87166148a757633b9aca009267ffffffffffffffff66ffffffffffffff6001925b60081c16165f5287601a0160205260405f205490604051936141e485613422565b5f85525f60208601525f60408601525f60608601525f60808601525b60a05160e051106144a6575b50505050505060e0511561449b5760340260e05110958061423a61377e6142336017613d5e565b939061369f565b906fffffffffffffffffffffffffffffffff77ffffffffffffffff000000000000000000000000000000007fffffffffffffffff00000000000000000000000000000000000000000000000061429661377e876017549661369f565b60c01b169360801b169116171760175542601855610e1042045f52601960205260405f206142c582825461369f565b90556142d5603460e05104613e67565b67ffffffffffffffff8085601101541691160167ffffffffffffffff81116104f45767ffffffffffffffff167fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000008460110154161783601101556fffffffffffffffffffffffffffffffff811161446b576fffffffffffffffffffffffffffffffff16826011015460801c016fffffffffffffffffffffffffffffffff81116104f4576143c09083601101906fffffffffffffffffffffffffffffffff7fffffffffffffffffffffffffffffffff0000000000000000000000000000000083549260801b169116179055565b8515614455575082549060a05160e05111610782576143ef67ffffffffffffffff9260e0519060805190614b6f565b80945b5560110154169160a05160e05111610782577fc5b740531ff7d6679b514bcbdc767ec3fc7bbf39db77de27dea7b4c3eb99ddf69160ff916040519485526020850152606060408501521691806144506060820160e0516080516136ac565b0390a2565b90602067ffffffffffffffff92013580946143f2565b7f6dfcc650000000000000000000000000000000000000000000000000000000005f52608060045260245260445ffd5b506001955050505050565b60010160c05267ffffffffffffffff60c051169b60e05160805101906001601483359301359273ffffffffffffffffffffffffffffffffffffffff8160f81c91828a5260581c16602089015273ffffffffffffffffffffffffffffffffffffffff8460581c16604089015264ffffffffff65ffffffffffff8560281c16948560608b01521660808901521480159061489e575b8015614895575b614862578d60ff60c051161561483c575b60018560ff8293161c161461480b57848282011161480457019b73ffffffffffffffffffffffffffffffffffffffff60408601511664ffffffffff60808701511642115f146146965750808a7f90494c355c66c43ee4713ee9d150a881ad12db862e68755833724fda60daf6f6602060ff60405193600185521692a373ffffffffffffffffffffffffffffffffffffffff60408601511673ffffffffffffffffffffffffffffffffffffffff60208701511665ffffffffffff6060880151169064ffffffffff8411614665579061465792916040519261463084613422565b6003845260208401526040830152606082015264ffffffffff60c051166080820152614ca4565b603460e0510160e052614200565b837f6dfcc650000000000000000000000000000000000000000000000000000000005f52602860045260245260445ffd5b805f52601e60205260ff60405f20541680156147f5575b1561474c5750808a7f90494c355c66c43ee4713ee9d150a881ad12db862e68755833724fda60daf6f6602060ff604051935f85521692a373ffffffffffffffffffffffffffffffffffffffff60408601511673ffffffffffffffffffffffffffffffffffffffff60208701511665ffffffffffff6060880151169064ffffffffff8411614665579061474792916040519261463084613422565b614657565b73ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000169065ffffffffffff606088015116823b156107825760445f928360405195869485937f40c10f19000000000000000000000000000000000000000000000000000000008552600485015260248401525af18015611384576147e5575b50614657565b5f6147ef9161343e565b5f6147df565b506147ff81614ba5565b6146ad565b9c5061420c565b9c80915060ff8b167f382937b4ca84e96d3f247d2aaed634f0a1676f5ccf7816c65a89c2b95280fc4a5f80a3614657565b60c05160081c66ffffffffffffff165f908152601a8d0160205260409020549450614551565b8d60ff8c7ff3ba5d36000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b50868211614540565b50828210614539565b60ff87166001036148d5576405d21dba009267ffffffffffffffff66ffffffffffffff633b9aca01926141c3565b643a352944009267ffffffffffffffff66ffffffffffffff6405d21dba01926141c3565b60ff857fea3e1b1b000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b8660ff877f60507aea000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b5050509150505f90565b5061496f81613912565b67ffffffffffffffff80846011015416911611156140f4565b8460ff847f06cdc697000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b73ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016301480614abb575b15614a23577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152614ab560c08261343e565b51902090565b507f000000000000000000000000000000000000000000000000000000000000000046146149fa565b9060418303614b0e57614b079250602081013591604082359201355f1a906151f9565b9192909190565b50505f9160029190565b60ff811690601f8211614b475760405191614b3460408461343e565b6020808452838101919036833783525290565b7fb3512b0c000000000000000000000000000000000000000000000000000000005f5260045ffd5b6040519092820190602081015b828410614b8a575050505090565b90919293825260348482376034605483209401929190614b7c565b73ffffffffffffffffffffffffffffffffffffffff168015908115614c9a575b8115614c5a575b8115614c1a575b8115614bdd575090565b905073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000161490565b7f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff1681149150614bd3565b7f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff1681149150614bcc565b3081149150614bc5565b60608101805165ffffffffffff16633b9aca008111614f3357505f5b6003811015612385578060011b91826005019283549067ffffffffffffffff821660010167ffffffffffffffff169483519265ffffffffffff84168160401c6fffffffffffffffffffffffffffffffff160160401b77ffffffffffffffffffffffffffffffff000000000000000016907fffffffffffffffff00000000000000000000000000000000ffffffffffffffff1617815567ffffffffffffffff861681547fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000001617905560060190815492865192602088019081519460408a0195865160808c01968751916040519360208501958c875260f81b7fff0000000000000000000000000000000000000000000000000000000000000016604086015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016604185015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016605584015260d01b7fffffffffffff000000000000000000000000000000000000000000000000000016606983015260d81b7fffffffffff00000000000000000000000000000000000000000000000000000016606f82015260548152614e9560748261343e565b51902090555173ffffffffffffffffffffffffffffffffffffffff16965160ff16925173ffffffffffffffffffffffffffffffffffffffff16905165ffffffffffff16915164ffffffffff1692604051968752602087015260408601526060850152608084015260a083015260c082015f905260ff169060e07fc61a7ded0716bb7f78c697ac51062ae3f1eaa7d86eb23591400e46717fcd201791a3565b6405d21dba0010614f45576001614cc0565b6002614cc0565b6060810180519192909165ffffffffffff16633b9aca0081116151de57505f905b6003821015612385578160011b92836005019384549067ffffffffffffffff821660010167ffffffffffffffff169583519265ffffffffffff84168160401c6fffffffffffffffffffffffffffffffff160160401b77ffffffffffffffffffffffffffffffff000000000000000016907fffffffffffffffff00000000000000000000000000000000ffffffffffffffff1617815567ffffffffffffffff871681547fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000001617905560060190815492875192602089019081519460408b0195865160808d01968751916040519360208501958c875260f81b7fff0000000000000000000000000000000000000000000000000000000000000016604086015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016604185015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016605584015260d01b7fffffffffffff000000000000000000000000000000000000000000000000000016606983015260d81b7fffffffffff00000000000000000000000000000000000000000000000000000016606f8201526054815261514260748261343e565b51902090555173ffffffffffffffffffffffffffffffffffffffff16975160ff16925173ffffffffffffffffffffffffffffffffffffffff16905165ffffffffffff16915164ffffffffff1692604051978852602088015260408701526060860152608085015260a084015260c083015260ff169060e07fc61a7ded0716bb7f78c697ac51062ae3f1eaa7d86eb23591400e46717fcd201791a3565b6405d21dba00106151f25760015b90614f6d565b60026151ec565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0841161527d579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15611384575f5173ffffffffffffffffffffffffffffffffffffffff81161561527357905f905f90565b505f906001905f90565b5050505f9160039190565b6004811015613ac9578061529a575050565b600181036152ca577ff645eedf000000000000000000000000000000000000000000000000000000005f5260045ffd5b600281036152fe57507ffce698f7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b6003146153085750565b7fd78bce0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd6101806040523461046357604051610018604082610467565b600e8152602081016d2a3932b9ba3632902237b63630b960911b815260405190610043604083610467565b600e82526d2a3932b9ba3632902237b63630b960911b60208301526040519261006d604085610467565b60048452631d1554d160e21b60208501526040519361008d604086610467565b60018552603160f81b60208601908152845190946001600160401b03821161035e5760035490600182811c92168015610459575b60208310146103405781601f8493116103e3575b50602090601f831160011461037d575f92610372575b50508160011b915f199060031b1c1916176003555b8051906001600160401b03821161035e5760045490600182811c92168015610354575b60208310146103405781601f8493116102ca575b50602090601f8311600114610264575f92610259575b50508160011b915f199060031b1c1916176004555b61016b8161048a565b610120526101788461048a565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101e160c082610467565b5190206080523060c052336101605260405161108690816104f6823960805181610d5d015260a05181610e1a015260c05181610d2e015260e05181610dac01526101005181610dd20152610120518161045c01526101405181610485015261016051818181610615015281816109140152610a7a0152f35b015190505f8061014d565b60045f9081528281209350601f198516905b8181106102b2575090846001959493921061029a575b505050811b01600455610162565b01515f1960f88460031b161c191690555f808061028c565b92936020600181928786015181550195019301610276565b828111156101375760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208510610338575b849392601f0160051c82900391015f5b828110610328575050610137565b5f8183015585945060010161031a565b5f915061030a565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610123565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100eb565b60035f9081528281209350601f198516905b8181106103cb57509084600195949392106103b3575b505050811b01600355610100565b01515f1960f88460031b161c191690555f80806103a5565b9293602060018192878601518155019501930161038f565b828111156100d55760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b60208510610451575b849392601f0160051c82900391015f5b8281106104415750506100d5565b5f81830155859450600101610433565b5f9150610423565b91607f16916100c1565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761035e57604052565b601f8151116104b55760208151910151602082106104a6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610a9e575080630754617214610a4e578063095ea7b314610a2857806318160ddd14610a0b5780631e9a6950146108e057806323b872dd1461076a578063313ce5671461074f5780633644e5151461072d57806340c10f19146105e157806370a082311461059d5780637ecebe001461055857806384b0196e1461044457806395d89b4114610301578063a9059cbb146102d0578063d505accf1461013d5763dd62ed3e146100cb575f80fd5b34610139576040600319360112610139576100e4610b99565b73ffffffffffffffffffffffffffffffffffffffff610101610bbc565b91165f52600160205273ffffffffffffffffffffffffffffffffffffffff60405f2091165f52602052602060405f2054604051908152f35b5f80fd5b346101395760e060031936011261013957610156610b99565b61015e610bbc565b604435906064359260843560ff81168103610139578442116102a45761025f61025673ffffffffffffffffffffffffffffffffffffffff9283851697885f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528b6040840152878a1660608401528a608084015260a083015260c082015260c0815261020960e082610bdf565b519020610214610d17565b90604051917f190100000000000000000000000000000000000000000000000000000000000083526002830152602282015260c43591604260a4359220610f14565b90929192610fae565b1684810361027457506102729350610e40565b005b84907f4b800e46000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b847f62791302000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b34610139576040600319360112610139576102f66102ec610b99565b6024359033610c4d565b602060405160018152f35b34610139575f600319360112610139576040515f6004548060011c9060018116801561043a575b60208310811461040d578285529081156103cb575060011461036d575b6103698361035581850382610bdf565b604051918291602083526020830190610b56565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b8082106103b157509091508101602001610355610345565b919260018160209254838588010152019101909291610399565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001660208086019190915291151560051b840190910191506103559050610345565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602260045260245ffd5b91607f1691610328565b34610139575f600319360112610139576104fc6104807f0000000000000000000000000000000000000000000000000000000000000000610ebd565b6104a97f0000000000000000000000000000000000000000000000000000000000000000610ebd565b602061050a604051926104bc8385610bdf565b5f84525f3681376040519586957f0f00000000000000000000000000000000000000000000000000000000000000875260e08588015260e0870190610b56565b908582036040870152610b56565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061054157505050500390f35b835185528695509381019392810192600101610532565b346101395760206003193601126101395773ffffffffffffffffffffffffffffffffffffffff610586610b99565b165f526007602052602060405f2054604051908152f35b346101395760206003193601126101395773ffffffffffffffffffffffffffffffffffffffff6105cb610b99565b165f525f602052602060405f2054604051908152f35b34610139576040600319360112610139576105fa610b99565b6024359073ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001633036107015773ffffffffffffffffffffffffffffffffffffffff169081156106d557600254908082018092116106a85760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3005b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b7fec442f05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7f361c31f2000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b34610139575f600319360112610139576020610747610d17565b604051908152f35b34610139575f60031936011261013957602060405160068152f35b3461013957606060031936011261013957610783610b99565b61078b610bbc565b6044359073ffffffffffffffffffffffffffffffffffffffff831692835f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f5260205260405f20547fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8110610807575b506102f69350610c4d565b8381106108ac578415610880573315610854576102f6945f52600160205260405f2073ffffffffffffffffffffffffffffffffffffffff33165f526020528360405f2091039055846107fc565b7f94280d62000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b7fe602df05000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b83907ffb8f41b2000000000000000000000000000000000000000000000000000000005f523360045260245260445260645ffd5b34610139576040600319360112610139576108f9610b99565b6024359073ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001633036107015773ffffffffffffffffffffffffffffffffffffffff1680156109df57805f525f60205260405f20548281106109ad576020835f947fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef938587528684520360408620558060025403600255604051908152a3005b907fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b7f96c6fd1e000000000000000000000000000000000000000000000000000000005f525f60045260245ffd5b34610139575f600319360112610139576020600254604051908152f35b34610139576040600319360112610139576102f6610a44610b99565b6024359033610e40565b34610139575f60031936011261013957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610139575f600319360112610139575f6003548060011c90600181168015610b4c575b60208310811461040d578285529081156103cb5750600114610aee576103698361035581850382610bdf565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210610b3257509091508101602001610355610345565b919260018160209254838588010152019101909291610b1a565b91607f1691610ac2565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361013957565b6024359073ffffffffffffffffffffffffffffffffffffffff8216820361013957565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff821117610c2057604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff169081156109df5773ffffffffffffffffffffffffffffffffffffffff169182156106d557815f525f60205260405f2054818110610ce557817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b827fe450d38c000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b73ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016301480610e17575b15610d7f577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610e1160c082610bdf565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610d56565b73ffffffffffffffffffffffffffffffffffffffff169081156108805773ffffffffffffffffffffffffffffffffffffffff169182156108545760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610eec5760405191610ed9604084610bdf565b6020808452838101919036833783525290565b7fb3512b0c000000000000000000000000000000000000000000000000000000005f5260045ffd5b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411610fa3579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610f98575f5173ffffffffffffffffffffffffffffffffffffffff811615610f8e57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b60048110156110595780610fc0575050565b60018103610ff0577ff645eedf000000000000000000000000000000000000000000000000000000005f5260045ffd5b6002810361102457507ffce698f7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60031461102e5750565b7fd78bce0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd",
}

// Minter is an auto generated Go binding around an Ethereum contract.
type Minter struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Minter) GetABI() abi.ABI {
	return c.abi
}

// NewMinter creates a new instance of Minter.
func NewMinter() *Minter {
	parsed, err := MinterMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Minter{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Minter) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,uint32[3],uint32,address[],uint8,uint64,uint64,address,address[],uint32) config) returns()
func (minter *Minter) PackConstructor(config Config) []byte {
	enc, err := minter.abi.Pack("", config)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function admin() view returns(address)
func (minter *Minter) PackAdmin() []byte {
	enc, err := minter.abi.Pack("admin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function admin() view returns(address)
func (minter *Minter) TryPackAdmin() ([]byte, error) {
	return minter.abi.Pack("admin")
}

// UnpackAdmin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf851a440.
//
// Solidity: function admin() view returns(address)
func (minter *Minter) UnpackAdmin(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("admin", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (minter *Minter) PackAllowance() []byte {
	enc, err := minter.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (minter *Minter) TryPackAllowance() ([]byte, error) {
	return minter.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (minter *Minter) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := minter.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackAuthorizationUsed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x162ce8bc.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (minter *Minter) PackAuthorizationUsed(owner common.Address, ref [32]byte) []byte {
	enc, err := minter.abi.Pack("authorizationUsed", owner, ref)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationUsed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x162ce8bc.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (minter *Minter) TryPackAuthorizationUsed(owner common.Address, ref [32]byte) ([]byte, error) {
	return minter.abi.Pack("authorizationUsed", owner, ref)
}

// UnpackAuthorizationUsed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x162ce8bc.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (minter *Minter) UnpackAuthorizationUsed(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("authorizationUsed", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) PackBurn(order IMinterBurn) []byte {
	enc, err := minter.abi.Pack("burn", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) TryPackBurn(order IMinterBurn) ([]byte, error) {
	return minter.abi.Pack("burn", order)
}

// PackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe0054c5a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnDigest(address owner, (uint256,uint256,address,bytes32) order, uint256 validBefore) view returns(bytes32)
func (minter *Minter) PackBurnDigest(owner common.Address, order IMinterBurn, validBefore *big.Int) []byte {
	enc, err := minter.abi.Pack("burnDigest", owner, order, validBefore)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe0054c5a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnDigest(address owner, (uint256,uint256,address,bytes32) order, uint256 validBefore) view returns(bytes32)
func (minter *Minter) TryPackBurnDigest(owner common.Address, order IMinterBurn, validBefore *big.Int) ([]byte, error) {
	return minter.abi.Pack("burnDigest", owner, order, validBefore)
}

// UnpackBurnDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe0054c5a.
//
// Solidity: function burnDigest(address owner, (uint256,uint256,address,bytes32) order, uint256 validBefore) view returns(bytes32)
func (minter *Minter) UnpackBurnDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("burnDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e002a5e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnFor(address owner, (uint256,uint256,address,bytes32) order, uint256 validBefore, bytes signature) payable returns()
func (minter *Minter) PackBurnFor(owner common.Address, order IMinterBurn, validBefore *big.Int, signature []byte) []byte {
	enc, err := minter.abi.Pack("burnFor", owner, order, validBefore, signature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e002a5e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnFor(address owner, (uint256,uint256,address,bytes32) order, uint256 validBefore, bytes signature) payable returns()
func (minter *Minter) TryPackBurnFor(owner common.Address, order IMinterBurn, validBefore *big.Int, signature []byte) ([]byte, error) {
	return minter.abi.Pack("burnFor", owner, order, validBefore, signature)
}

// PackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8856256b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders) payable returns()
func (minter *Minter) PackBurnMany(orders []IMinterBurn) []byte {
	enc, err := minter.abi.Pack("burnMany", orders)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8856256b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders) payable returns()
func (minter *Minter) TryPackBurnMany(orders []IMinterBurn) ([]byte, error) {
	return minter.abi.Pack("burnMany", orders)
}

// PackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancel(bytes32 id) returns()
func (minter *Minter) PackCancel(id [32]byte) []byte {
	enc, err := minter.abi.Pack("cancel", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancel(bytes32 id) returns()
func (minter *Minter) TryPackCancel(id [32]byte) ([]byte, error) {
	return minter.abi.Pack("cancel", id)
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := minter.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return minter.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x643fabca.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointSize() view returns(uint32)
func (minter *Minter) PackCheckpointSize() []byte {
	enc, err := minter.abi.Pack("checkpointSize")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x643fabca.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointSize() view returns(uint32)
func (minter *Minter) TryPackCheckpointSize() ([]byte, error) {
	return minter.abi.Pack("checkpointSize")
}

// UnpackCheckpointSize is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x643fabca.
//
// Solidity: function checkpointSize() view returns(uint32)
func (minter *Minter) UnpackCheckpointSize(data []byte) (uint32, error) {
	out, err := minter.abi.Unpack("checkpointSize", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (minter *Minter) PackCursors() []byte {
	enc, err := minter.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (minter *Minter) TryPackCursors() ([]byte, error) {
	return minter.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (minter *Minter) UnpackCursors(data []byte) ([3]IInboxCursor, error) {
	out, err := minter.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]IInboxCursor), err
	}
	out0 := *abi.ConvertType(out[0], new([3]IInboxCursor)).(*[3]IInboxCursor)
	return out0, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := minter.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return minter.abi.Pack("deliver", attestations, runs)
}

// PackDepths is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf5f1543.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depths() view returns(uint32[3])
func (minter *Minter) PackDepths() []byte {
	enc, err := minter.abi.Pack("depths")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepths is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf5f1543.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depths() view returns(uint32[3])
func (minter *Minter) TryPackDepths() ([]byte, error) {
	return minter.abi.Pack("depths")
}

// UnpackDepths is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbf5f1543.
//
// Solidity: function depths() view returns(uint32[3])
func (minter *Minter) UnpackDepths(data []byte) ([3]uint32, error) {
	out, err := minter.abi.Unpack("depths", data)
	if err != nil {
		return *new([3]uint32), err
	}
	out0 := *abi.ConvertType(out[0], new([3]uint32)).(*[3]uint32)
	return out0, nil
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) PackEpoch() []byte {
	enc, err := minter.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) TryPackEpoch() ([]byte, error) {
	return minter.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) UnpackEpoch(data []byte) (uint64, error) {
	out, err := minter.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFee is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xddca3f43.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function fee() view returns(uint128)
func (minter *Minter) PackFee() []byte {
	enc, err := minter.abi.Pack("fee")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFee is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xddca3f43.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function fee() view returns(uint128)
func (minter *Minter) TryPackFee() ([]byte, error) {
	return minter.abi.Pack("fee")
}

// UnpackFee is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xddca3f43.
//
// Solidity: function fee() view returns(uint128)
func (minter *Minter) UnpackFee(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("fee", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackIsConsumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a2bf4c6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) PackIsConsumed(lane uint8, number uint64) []byte {
	enc, err := minter.abi.Pack("isConsumed", lane, number)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsConsumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a2bf4c6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) TryPackIsConsumed(lane uint8, number uint64) ([]byte, error) {
	return minter.abi.Pack("isConsumed", lane, number)
}

// UnpackIsConsumed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5a2bf4c6.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) UnpackIsConsumed(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("isConsumed", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (minter *Minter) PackIsMonitor(arg0 common.Address) []byte {
	enc, err := minter.abi.Pack("isMonitor", arg0)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (minter *Minter) TryPackIsMonitor(arg0 common.Address) ([]byte, error) {
	return minter.abi.Pack("isMonitor", arg0)
}

// UnpackIsMonitor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x562aa201.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (minter *Minter) UnpackIsMonitor(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("isMonitor", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsVoid is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8fa4257.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) PackIsVoid(lane uint8, number uint64) []byte {
	enc, err := minter.abi.Pack("isVoid", lane, number)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsVoid is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8fa4257.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) TryPackIsVoid(lane uint8, number uint64) ([]byte, error) {
	return minter.abi.Pack("isVoid", lane, number)
}

// UnpackIsVoid is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf8fa4257.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (minter *Minter) UnpackIsVoid(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("isVoid", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf4287aba.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps(uint64 dailyCap, uint64 burstCap) returns()
func (minter *Minter) PackLowerCaps(dailyCap uint64, burstCap uint64) []byte {
	enc, err := minter.abi.Pack("lowerCaps", dailyCap, burstCap)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf4287aba.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps(uint64 dailyCap, uint64 burstCap) returns()
func (minter *Minter) TryPackLowerCaps(dailyCap uint64, burstCap uint64) ([]byte, error) {
	return minter.abi.Pack("lowerCaps", dailyCap, burstCap)
}

// PackMinimum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d6804d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function minimum() view returns(uint48)
func (minter *Minter) PackMinimum() []byte {
	enc, err := minter.abi.Pack("minimum")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMinimum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d6804d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function minimum() view returns(uint48)
func (minter *Minter) TryPackMinimum() ([]byte, error) {
	return minter.abi.Pack("minimum")
}

// UnpackMinimum is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x52d6804d.
//
// Solidity: function minimum() view returns(uint48)
func (minter *Minter) UnpackMinimum(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("minimum", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (minter *Minter) PackOutbox() []byte {
	enc, err := minter.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (minter *Minter) TryPackOutbox() ([]byte, error) {
	return minter.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (minter *Minter) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := minter.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (minter *Minter) PackPause() []byte {
	enc, err := minter.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (minter *Minter) TryPackPause() ([]byte, error) {
	return minter.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) PackPaused() []byte {
	enc, err := minter.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) TryPackPaused() ([]byte, error) {
	return minter.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) UnpackPaused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (minter *Minter) PackReadyAt(id [32]byte) []byte {
	enc, err := minter.abi.Pack("readyAt", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (minter *Minter) TryPackReadyAt(id [32]byte) ([]byte, error) {
	return minter.abi.Pack("readyAt", id)
}

// UnpackReadyAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbea20801.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (minter *Minter) UnpackReadyAt(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("readyAt", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) PackRefused(recipient common.Address) []byte {
	enc, err := minter.abi.Pack("refused", recipient)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) TryPackRefused(recipient common.Address) ([]byte, error) {
	return minter.abi.Pack("refused", recipient)
}

// UnpackRefused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe01940f3.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) UnpackRefused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("refused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) PackRemote() []byte {
	enc, err := minter.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) TryPackRemote() ([]byte, error) {
	return minter.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) UnpackRemote(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) PackRemoteChainId() []byte {
	enc, err := minter.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) TryPackRemoteChainId() ([]byte, error) {
	return minter.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) PackRemoteToken() []byte {
	enc, err := minter.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) TryPackRemoteToken() ([]byte, error) {
	return minter.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x251dbc01.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan) returns()
func (minter *Minter) PackRepair(plan IInboxRepair) []byte {
	enc, err := minter.abi.Pack("repair", plan)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x251dbc01.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan) returns()
func (minter *Minter) TryPackRepair(plan IInboxRepair) ([]byte, error) {
	return minter.abi.Pack("repair", plan)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x046f7da2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume() returns()
func (minter *Minter) PackResume() []byte {
	enc, err := minter.abi.Pack("resume")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x046f7da2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume() returns()
func (minter *Minter) TryPackResume() ([]byte, error) {
	return minter.abi.Pack("resume")
}

// PackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb26e34d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (minter *Minter) PackSchedule(call []byte) []byte {
	enc, err := minter.abi.Pack("schedule", call)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb26e34d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (minter *Minter) TryPackSchedule(call []byte) ([]byte, error) {
	return minter.abi.Pack("schedule", call)
}

// UnpackSchedule is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdb26e34d.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (minter *Minter) UnpackSchedule(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("schedule", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x704b6c02.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setAdmin(address newAdmin) returns()
func (minter *Minter) PackSetAdmin(newAdmin common.Address) []byte {
	enc, err := minter.abi.Pack("setAdmin", newAdmin)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x704b6c02.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setAdmin(address newAdmin) returns()
func (minter *Minter) TryPackSetAdmin(newAdmin common.Address) ([]byte, error) {
	return minter.abi.Pack("setAdmin", newAdmin)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7ff0529.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps(uint64 dailyCap, uint64 burstCap) returns()
func (minter *Minter) PackSetCaps(dailyCap uint64, burstCap uint64) []byte {
	enc, err := minter.abi.Pack("setCaps", dailyCap, burstCap)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7ff0529.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps(uint64 dailyCap, uint64 burstCap) returns()
func (minter *Minter) TryPackSetCaps(dailyCap uint64, burstCap uint64) ([]byte, error) {
	return minter.abi.Pack("setCaps", dailyCap, burstCap)
}

// PackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (minter *Minter) PackSetMonitor(monitor common.Address, allowed bool) []byte {
	enc, err := minter.abi.Pack("setMonitor", monitor, allowed)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (minter *Minter) TryPackSetMonitor(monitor common.Address, allowed bool) ([]byte, error) {
	return minter.abi.Pack("setMonitor", monitor, allowed)
}

// PackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) PackSetRefused(recipient common.Address, isRefused bool) []byte {
	enc, err := minter.abi.Pack("setRefused", recipient, isRefused)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) TryPackSetRefused(recipient common.Address, isRefused bool) ([]byte, error) {
	return minter.abi.Pack("setRefused", recipient, isRefused)
}

// PackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (minter *Minter) PackSetSigners(newSigners []common.Address, newThreshold uint8) []byte {
	enc, err := minter.abi.Pack("setSigners", newSigners, newThreshold)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (minter *Minter) TryPackSetSigners(newSigners []common.Address, newThreshold uint8) ([]byte, error) {
	return minter.abi.Pack("setSigners", newSigners, newThreshold)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd36d2a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms(uint48 newMinimum, uint128 newFee) returns()
func (minter *Minter) PackSetTerms(newMinimum *big.Int, newFee *big.Int) []byte {
	enc, err := minter.abi.Pack("setTerms", newMinimum, newFee)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd36d2a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms(uint48 newMinimum, uint128 newFee) returns()
func (minter *Minter) TryPackSetTerms(newMinimum *big.Int, newFee *big.Int) ([]byte, error) {
	return minter.abi.Pack("setTerms", newMinimum, newFee)
}

// PackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function signers() view returns(address[])
func (minter *Minter) PackSigners() []byte {
	enc, err := minter.abi.Pack("signers")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function signers() view returns(address[])
func (minter *Minter) TryPackSigners() ([]byte, error) {
	return minter.abi.Pack("signers")
}

// UnpackSigners is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x46f0975a.
//
// Solidity: function signers() view returns(address[])
func (minter *Minter) UnpackSigners(data []byte) ([]common.Address, error) {
	out, err := minter.abi.Unpack("signers", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (minter *Minter) PackStatus() []byte {
	enc, err := minter.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (minter *Minter) TryPackStatus() ([]byte, error) {
	return minter.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (minter *Minter) UnpackStatus(data []byte) (EndpointStatus, error) {
	out, err := minter.abi.Unpack("status", data)
	if err != nil {
		return *new(EndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(EndpointStatus)).(*EndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) PackSweepFees() []byte {
	enc, err := minter.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) TryPackSweepFees() ([]byte, error) {
	return minter.abi.Pack("sweepFees")
}

// PackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function threshold() view returns(uint8)
func (minter *Minter) PackThreshold() []byte {
	enc, err := minter.abi.Pack("threshold")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function threshold() view returns(uint8)
func (minter *Minter) TryPackThreshold() ([]byte, error) {
	return minter.abi.Pack("threshold")
}

// UnpackThreshold is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x42cde4e8.
//
// Solidity: function threshold() view returns(uint8)
func (minter *Minter) UnpackThreshold(data []byte) (uint8, error) {
	out, err := minter.abi.Unpack("threshold", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function timelock() view returns(uint32)
func (minter *Minter) PackTimelock() []byte {
	enc, err := minter.abi.Pack("timelock")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function timelock() view returns(uint32)
func (minter *Minter) TryPackTimelock() ([]byte, error) {
	return minter.abi.Pack("timelock")
}

// UnpackTimelock is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd33219b4.
//
// Solidity: function timelock() view returns(uint32)
func (minter *Minter) UnpackTimelock(data []byte) (uint32, error) {
	out, err := minter.abi.Unpack("timelock", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (minter *Minter) PackToken() []byte {
	enc, err := minter.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (minter *Minter) TryPackToken() ([]byte, error) {
	return minter.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (minter *Minter) UnpackToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// MinterAdminSet represents a AdminSet event raised by the Minter contract.
type MinterAdminSet struct {
	Admin common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const MinterAdminSetEventName = "AdminSet"

// ContractEventName returns the user-defined event name.
func (MinterAdminSet) ContractEventName() string {
	return MinterAdminSetEventName
}

// UnpackAdminSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminSet(address indexed admin)
func (minter *Minter) UnpackAdminSetEvent(log *types.Log) (*MinterAdminSet, error) {
	event := "AdminSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterAdminSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterCancelled represents a Cancelled event raised by the Minter contract.
type MinterCancelled struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterCancelledEventName = "Cancelled"

// ContractEventName returns the user-defined event name.
func (MinterCancelled) ContractEventName() string {
	return MinterCancelledEventName
}

// UnpackCancelledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Cancelled(bytes32 indexed id)
func (minter *Minter) UnpackCancelledEvent(log *types.Log) (*MinterCancelled, error) {
	event := "Cancelled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCancelled)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterCapsSet represents a CapsSet event raised by the Minter contract.
type MinterCapsSet struct {
	DailyCap uint64
	BurstCap uint64
	Raw      *types.Log // Blockchain specific contextual infos
}

const MinterCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (MinterCapsSet) ContractEventName() string {
	return MinterCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet(uint64 dailyCap, uint64 burstCap)
func (minter *Minter) UnpackCapsSetEvent(log *types.Log) (*MinterCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCapsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterDelivered represents a Delivered event raised by the Minter contract.
type MinterDelivered struct {
	Lane    uint8
	Count   uint64
	Hash    [32]byte
	Entries []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const MinterDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (MinterDelivered) ContractEventName() string {
	return MinterDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 count, bytes32 hash, bytes entries)
func (minter *Minter) UnpackDeliveredEvent(log *types.Log) (*MinterDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterDelivered)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterEIP712DomainChanged represents a EIP712DomainChanged event raised by the Minter contract.
type MinterEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (MinterEIP712DomainChanged) ContractEventName() string {
	return MinterEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (minter *Minter) UnpackEIP712DomainChangedEvent(log *types.Log) (*MinterEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterExecuted represents a Executed event raised by the Minter contract.
type MinterExecuted struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterExecutedEventName = "Executed"

// ContractEventName returns the user-defined event name.
func (MinterExecuted) ContractEventName() string {
	return MinterExecutedEventName
}

// UnpackExecutedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Executed(bytes32 indexed id)
func (minter *Minter) UnpackExecutedEvent(log *types.Log) (*MinterExecuted, error) {
	event := "Executed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterExecuted)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterMonitorSet represents a MonitorSet event raised by the Minter contract.
type MinterMonitorSet struct {
	Monitor common.Address
	Allowed bool
	Raw     *types.Log // Blockchain specific contextual infos
}

const MinterMonitorSetEventName = "MonitorSet"

// ContractEventName returns the user-defined event name.
func (MinterMonitorSet) ContractEventName() string {
	return MinterMonitorSetEventName
}

// UnpackMonitorSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MonitorSet(address indexed monitor, bool allowed)
func (minter *Minter) UnpackMonitorSetEvent(log *types.Log) (*MinterMonitorSet, error) {
	event := "MonitorSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterMonitorSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterPaused represents a Paused event raised by the Minter contract.
type MinterPaused struct {
	By  common.Address
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (MinterPaused) ContractEventName() string {
	return MinterPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by)
func (minter *Minter) UnpackPausedEvent(log *types.Log) (*MinterPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterPaused)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterQueued represents a Queued event raised by the Minter contract.
type MinterQueued struct {
	Lane      uint8
	Sender    common.Address
	Number    uint64
	Kind      uint8
	Recipient common.Address
	Amount    *big.Int
	Detail    *big.Int
	Previous  [32]byte
	Ref       [32]byte
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (MinterQueued) ContractEventName() string {
	return MinterQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, address indexed sender, uint64 number, uint8 kind, address recipient, uint48 amount, uint40 detail, bytes32 previous, bytes32 ref)
func (minter *Minter) UnpackQueuedEvent(log *types.Log) (*MinterQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterQueued)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRefusalSet represents a RefusalSet event raised by the Minter contract.
type MinterRefusalSet struct {
	Recipient common.Address
	Refused   bool
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterRefusalSetEventName = "RefusalSet"

// ContractEventName returns the user-defined event name.
func (MinterRefusalSet) ContractEventName() string {
	return MinterRefusalSetEventName
}

// UnpackRefusalSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RefusalSet(address indexed recipient, bool refused)
func (minter *Minter) UnpackRefusalSetEvent(log *types.Log) (*MinterRefusalSet, error) {
	event := "RefusalSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRefusalSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRepaired represents a Repaired event raised by the Minter contract.
type MinterRepaired struct {
	Epoch uint64
	Plan  IInboxRepair
	Raw   *types.Log // Blockchain specific contextual infos
}

const MinterRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (MinterRepaired) ContractEventName() string {
	return MinterRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan)
func (minter *Minter) UnpackRepairedEvent(log *types.Log) (*MinterRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRepaired)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterResumed represents a Resumed event raised by the Minter contract.
type MinterResumed struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (MinterResumed) ContractEventName() string {
	return MinterResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed()
func (minter *Minter) UnpackResumedEvent(log *types.Log) (*MinterResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterResumed)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterScheduled represents a Scheduled event raised by the Minter contract.
type MinterScheduled struct {
	Id      [32]byte
	ReadyAt *big.Int
	Call    []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const MinterScheduledEventName = "Scheduled"

// ContractEventName returns the user-defined event name.
func (MinterScheduled) ContractEventName() string {
	return MinterScheduledEventName
}

// UnpackScheduledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Scheduled(bytes32 indexed id, uint256 readyAt, bytes call)
func (minter *Minter) UnpackScheduledEvent(log *types.Log) (*MinterScheduled, error) {
	event := "Scheduled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterScheduled)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterSignersSet represents a SignersSet event raised by the Minter contract.
type MinterSignersSet struct {
	Signers   []common.Address
	Threshold uint8
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterSignersSetEventName = "SignersSet"

// ContractEventName returns the user-defined event name.
func (MinterSignersSet) ContractEventName() string {
	return MinterSignersSetEventName
}

// UnpackSignersSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event SignersSet(address[] signers, uint8 threshold)
func (minter *Minter) UnpackSignersSetEvent(log *types.Log) (*MinterSignersSet, error) {
	event := "SignersSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterSignersSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterSkipped represents a Skipped event raised by the Minter contract.
type MinterSkipped struct {
	Lane   uint8
	Number uint64
	Reason uint8
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterSkippedEventName = "Skipped"

// ContractEventName returns the user-defined event name.
func (MinterSkipped) ContractEventName() string {
	return MinterSkippedEventName
}

// UnpackSkippedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Skipped(uint8 indexed lane, uint64 indexed number, uint8 reason)
func (minter *Minter) UnpackSkippedEvent(log *types.Log) (*MinterSkipped, error) {
	event := "Skipped"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterSkipped)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterTermsSet represents a TermsSet event raised by the Minter contract.
type MinterTermsSet struct {
	Minimum *big.Int
	Fee     *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const MinterTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (MinterTermsSet) ContractEventName() string {
	return MinterTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet(uint48 minimum, uint128 fee)
func (minter *Minter) UnpackTermsSetEvent(log *types.Log) (*MinterTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterTermsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterVoided represents a Voided event raised by the Minter contract.
type MinterVoided struct {
	Lane   uint8
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (MinterVoided) ContractEventName() string {
	return MinterVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed number)
func (minter *Minter) UnpackVoidedEvent(log *types.Log) (*MinterVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterVoided)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (minter *Minter) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], minter.abi.Errors["AlreadyDeliveredInThisBlock"].ID.Bytes()[:4]) {
		return minter.UnpackAlreadyDeliveredInThisBlockError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return minter.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["AuthorizationExpired"].ID.Bytes()[:4]) {
		return minter.UnpackAuthorizationExpiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["AuthorizationUsed"].ID.Bytes()[:4]) {
		return minter.UnpackAuthorizationUsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadAuthorization"].ID.Bytes()[:4]) {
		return minter.UnpackBadAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadDepths"].ID.Bytes()[:4]) {
		return minter.UnpackBadDepthsError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return minter.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return minter.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadThreshold"].ID.Bytes()[:4]) {
		return minter.UnpackBadThresholdError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return minter.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return minter.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return minter.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return minter.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return minter.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return minter.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return minter.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return minter.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return minter.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return minter.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MalformedSignatures"].ID.Bytes()[:4]) {
		return minter.UnpackMalformedSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return minter.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return minter.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotASigner"].ID.Bytes()[:4]) {
		return minter.UnpackNotASignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return minter.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return minter.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return minter.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotReady"].ID.Bytes()[:4]) {
		return minter.UnpackNotReadyError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotScheduled"].ID.Bytes()[:4]) {
		return minter.UnpackNotScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return minter.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return minter.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["RunPastCheckpoint"].ID.Bytes()[:4]) {
		return minter.UnpackRunPastCheckpointError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return minter.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ScheduleLapsed"].ID.Bytes()[:4]) {
		return minter.UnpackScheduleLapsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["SignersNotAscending"].ID.Bytes()[:4]) {
		return minter.UnpackSignersNotAscendingError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return minter.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return minter.UnpackStringTooLongError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["TooFewSignatures"].ID.Bytes()[:4]) {
		return minter.UnpackTooFewSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongChain"].ID.Bytes()[:4]) {
		return minter.UnpackWrongChainError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return minter.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroAddress"].ID.Bytes()[:4]) {
		return minter.UnpackZeroAddressError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return minter.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroTimelock"].ID.Bytes()[:4]) {
		return minter.UnpackZeroTimelockError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// MinterAlreadyDeliveredInThisBlock represents a AlreadyDeliveredInThisBlock error raised by the Minter contract.
type MinterAlreadyDeliveredInThisBlock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func MinterAlreadyDeliveredInThisBlockErrorID() common.Hash {
	return common.HexToHash("0x97ede04a4d7b35e1819e8f0cc7f045ec80e0ae2566026e053f3fbeb623b4a10e")
}

// UnpackAlreadyDeliveredInThisBlockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func (minter *Minter) UnpackAlreadyDeliveredInThisBlockError(raw []byte) (*MinterAlreadyDeliveredInThisBlock, error) {
	out := new(MinterAlreadyDeliveredInThisBlock)
	if err := minter.abi.UnpackIntoInterface(out, "AlreadyDeliveredInThisBlock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterAmountOutOfRange represents a AmountOutOfRange error raised by the Minter contract.
type MinterAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func MinterAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (minter *Minter) UnpackAmountOutOfRangeError(raw []byte) (*MinterAmountOutOfRange, error) {
	out := new(MinterAmountOutOfRange)
	if err := minter.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterAuthorizationExpired represents a AuthorizationExpired error raised by the Minter contract.
type MinterAuthorizationExpired struct {
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func MinterAuthorizationExpiredErrorID() common.Hash {
	return common.HexToHash("0x3d91b05fdcd2d1cf4f2afc5066ced64e8f51b3c6231d2520419fdf3611015311")
}

// UnpackAuthorizationExpiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func (minter *Minter) UnpackAuthorizationExpiredError(raw []byte) (*MinterAuthorizationExpired, error) {
	out := new(MinterAuthorizationExpired)
	if err := minter.abi.UnpackIntoInterface(out, "AuthorizationExpired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterAuthorizationUsed represents a AuthorizationUsed error raised by the Minter contract.
type MinterAuthorizationUsed struct {
	Owner common.Address
	Ref   [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AuthorizationUsed(address owner, bytes32 ref)
func MinterAuthorizationUsedErrorID() common.Hash {
	return common.HexToHash("0x98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a5")
}

// UnpackAuthorizationUsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AuthorizationUsed(address owner, bytes32 ref)
func (minter *Minter) UnpackAuthorizationUsedError(raw []byte) (*MinterAuthorizationUsed, error) {
	out := new(MinterAuthorizationUsed)
	if err := minter.abi.UnpackIntoInterface(out, "AuthorizationUsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadAuthorization represents a BadAuthorization error raised by the Minter contract.
type MinterBadAuthorization struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadAuthorization(address owner)
func MinterBadAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x9a02837a507e23bc84197068d73a8c683b9caa4eea43822deb820abb555a6d63")
}

// UnpackBadAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadAuthorization(address owner)
func (minter *Minter) UnpackBadAuthorizationError(raw []byte) (*MinterBadAuthorization, error) {
	out := new(MinterBadAuthorization)
	if err := minter.abi.UnpackIntoInterface(out, "BadAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadDepths represents a BadDepths error raised by the Minter contract.
type MinterBadDepths struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadDepths()
func MinterBadDepthsErrorID() common.Hash {
	return common.HexToHash("0x81150ab7a4438ed50d6a5c3d9c35a2a7b0e1e080da4b79ebd8813d23d4cf4553")
}

// UnpackBadDepthsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadDepths()
func (minter *Minter) UnpackBadDepthsError(raw []byte) (*MinterBadDepths, error) {
	out := new(MinterBadDepths)
	if err := minter.abi.UnpackIntoInterface(out, "BadDepths", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRecipient represents a BadRecipient error raised by the Minter contract.
type MinterBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func MinterBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (minter *Minter) UnpackBadRecipientError(raw []byte) (*MinterBadRecipient, error) {
	out := new(MinterBadRecipient)
	if err := minter.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRoute represents a BadRoute error raised by the Minter contract.
type MinterBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func MinterBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (minter *Minter) UnpackBadRouteError(raw []byte) (*MinterBadRoute, error) {
	out := new(MinterBadRoute)
	if err := minter.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadThreshold represents a BadThreshold error raised by the Minter contract.
type MinterBadThreshold struct {
	Threshold *big.Int
	Signers   *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func MinterBadThresholdErrorID() common.Hash {
	return common.HexToHash("0xb8f1f4dfbff2a4f608cc635a071f50b3cc3109a9eba0d5550608469ccde08e87")
}

// UnpackBadThresholdError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func (minter *Minter) UnpackBadThresholdError(raw []byte) (*MinterBadThreshold, error) {
	out := new(MinterBadThreshold)
	if err := minter.abi.UnpackIntoInterface(out, "BadThreshold", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgeNotPaused represents a BridgeNotPaused error raised by the Minter contract.
type MinterBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func MinterBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (minter *Minter) UnpackBridgeNotPausedError(raw []byte) (*MinterBridgeNotPaused, error) {
	out := new(MinterBridgeNotPaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgePaused represents a BridgePaused error raised by the Minter contract.
type MinterBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func MinterBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (minter *Minter) UnpackBridgePausedError(raw []byte) (*MinterBridgePaused, error) {
	out := new(MinterBridgePaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterCapTooLow represents a CapTooLow error raised by the Minter contract.
type MinterCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func MinterCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (minter *Minter) UnpackCapTooLowError(raw []byte) (*MinterCapTooLow, error) {
	out := new(MinterCapTooLow)
	if err := minter.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the Minter contract.
type MinterECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func MinterECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (minter *Minter) UnpackECDSAInvalidSignatureError(raw []byte) (*MinterECDSAInvalidSignature, error) {
	out := new(MinterECDSAInvalidSignature)
	if err := minter.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the Minter contract.
type MinterECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func MinterECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (minter *Minter) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*MinterECDSAInvalidSignatureLength, error) {
	out := new(MinterECDSAInvalidSignatureLength)
	if err := minter.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the Minter contract.
type MinterECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func MinterECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (minter *Minter) UnpackECDSAInvalidSignatureSError(raw []byte) (*MinterECDSAInvalidSignatureS, error) {
	out := new(MinterECDSAInvalidSignatureS)
	if err := minter.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Minter contract.
type MinterEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func MinterEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (minter *Minter) UnpackEntryDoesNotFitLaneError(raw []byte) (*MinterEntryDoesNotFitLane, error) {
	out := new(MinterEntryDoesNotFitLane)
	if err := minter.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterFailedCall represents a FailedCall error raised by the Minter contract.
type MinterFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func MinterFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (minter *Minter) UnpackFailedCallError(raw []byte) (*MinterFailedCall, error) {
	out := new(MinterFailedCall)
	if err := minter.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterHashMismatch represents a HashMismatch error raised by the Minter contract.
type MinterHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func MinterHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (minter *Minter) UnpackHashMismatchError(raw []byte) (*MinterHashMismatch, error) {
	out := new(MinterHashMismatch)
	if err := minter.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterInsufficientBalance represents a InsufficientBalance error raised by the Minter contract.
type MinterInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func MinterInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (minter *Minter) UnpackInsufficientBalanceError(raw []byte) (*MinterInsufficientBalance, error) {
	out := new(MinterInsufficientBalance)
	if err := minter.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterInvalidShortString represents a InvalidShortString error raised by the Minter contract.
type MinterInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func MinterInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (minter *Minter) UnpackInvalidShortStringError(raw []byte) (*MinterInvalidShortString, error) {
	out := new(MinterInvalidShortString)
	if err := minter.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterLaneLeftShort represents a LaneLeftShort error raised by the Minter contract.
type MinterLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func MinterLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (minter *Minter) UnpackLaneLeftShortError(raw []byte) (*MinterLaneLeftShort, error) {
	out := new(MinterLaneLeftShort)
	if err := minter.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMalformedEntries represents a MalformedEntries error raised by the Minter contract.
type MinterMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func MinterMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (minter *Minter) UnpackMalformedEntriesError(raw []byte) (*MinterMalformedEntries, error) {
	out := new(MinterMalformedEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMalformedSignatures represents a MalformedSignatures error raised by the Minter contract.
type MinterMalformedSignatures struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedSignatures(uint256 length)
func MinterMalformedSignaturesErrorID() common.Hash {
	return common.HexToHash("0x2208c6294dd86c318abc5df0632aed3e704d538d181fa8e0c4f290acb2ea872d")
}

// UnpackMalformedSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedSignatures(uint256 length)
func (minter *Minter) UnpackMalformedSignaturesError(raw []byte) (*MinterMalformedSignatures, error) {
	out := new(MinterMalformedSignatures)
	if err := minter.abi.UnpackIntoInterface(out, "MalformedSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMissingEntries represents a MissingEntries error raised by the Minter contract.
type MinterMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func MinterMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (minter *Minter) UnpackMissingEntriesError(raw []byte) (*MinterMissingEntries, error) {
	out := new(MinterMissingEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoAttestation represents a NoAttestation error raised by the Minter contract.
type MinterNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func MinterNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (minter *Minter) UnpackNoAttestationError(raw []byte) (*MinterNoAttestation, error) {
	out := new(MinterNoAttestation)
	if err := minter.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoTransfers represents a NoTransfers error raised by the Minter contract.
type MinterNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func MinterNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (minter *Minter) UnpackNoTransfersError(raw []byte) (*MinterNoTransfers, error) {
	out := new(MinterNoTransfers)
	if err := minter.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotASigner represents a NotASigner error raised by the Minter contract.
type MinterNotASigner struct {
	Recovered common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASigner(address recovered)
func MinterNotASignerErrorID() common.Hash {
	return common.HexToHash("0xa0296092d31483952e1e1b5b5d99b5b142144d707496ac7219fdeb36b1c058f5")
}

// UnpackNotASignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASigner(address recovered)
func (minter *Minter) UnpackNotASignerError(raw []byte) (*MinterNotASigner, error) {
	out := new(MinterNotASigner)
	if err := minter.abi.UnpackIntoInterface(out, "NotASigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotAdmin represents a NotAdmin error raised by the Minter contract.
type MinterNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func MinterNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (minter *Minter) UnpackNotAdminError(raw []byte) (*MinterNotAdmin, error) {
	out := new(MinterNotAdmin)
	if err := minter.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotLower represents a NotLower error raised by the Minter contract.
type MinterNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func MinterNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (minter *Minter) UnpackNotLowerError(raw []byte) (*MinterNotLower, error) {
	out := new(MinterNotLower)
	if err := minter.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotMonitor represents a NotMonitor error raised by the Minter contract.
type MinterNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func MinterNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (minter *Minter) UnpackNotMonitorError(raw []byte) (*MinterNotMonitor, error) {
	out := new(MinterNotMonitor)
	if err := minter.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotReady represents a NotReady error raised by the Minter contract.
type MinterNotReady struct {
	ReadyAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotReady(uint256 readyAt)
func MinterNotReadyErrorID() common.Hash {
	return common.HexToHash("0x5a99752647584ead558edddd1f1addfad4f0de89e1c388850fa33af4e893b9cc")
}

// UnpackNotReadyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotReady(uint256 readyAt)
func (minter *Minter) UnpackNotReadyError(raw []byte) (*MinterNotReady, error) {
	out := new(MinterNotReady)
	if err := minter.abi.UnpackIntoInterface(out, "NotReady", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotScheduled represents a NotScheduled error raised by the Minter contract.
type MinterNotScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotScheduled(bytes32 id)
func MinterNotScheduledErrorID() common.Hash {
	return common.HexToHash("0xa24e530a45ad482ead18863ba352c1e5f64205628c79ff9671a42e9031ef0b5d")
}

// UnpackNotScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotScheduled(bytes32 id)
func (minter *Minter) UnpackNotScheduledError(raw []byte) (*MinterNotScheduled, error) {
	out := new(MinterNotScheduled)
	if err := minter.abi.UnpackIntoInterface(out, "NotScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNothingDelivered represents a NothingDelivered error raised by the Minter contract.
type MinterNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func MinterNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (minter *Minter) UnpackNothingDeliveredError(raw []byte) (*MinterNothingDelivered, error) {
	out := new(MinterNothingDelivered)
	if err := minter.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Minter contract.
type MinterReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func MinterReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (minter *Minter) UnpackReentrancyGuardReentrantCallError(raw []byte) (*MinterReentrancyGuardReentrantCall, error) {
	out := new(MinterReentrancyGuardReentrantCall)
	if err := minter.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterRunPastCheckpoint represents a RunPastCheckpoint error raised by the Minter contract.
type MinterRunPastCheckpoint struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error RunPastCheckpoint(uint8 lane)
func MinterRunPastCheckpointErrorID() common.Hash {
	return common.HexToHash("0x614bba47679d8f1be2d1f1b71ffa689fa381871a5f53fb7e41c1bc605e3950b1")
}

// UnpackRunPastCheckpointError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error RunPastCheckpoint(uint8 lane)
func (minter *Minter) UnpackRunPastCheckpointError(raw []byte) (*MinterRunPastCheckpoint, error) {
	out := new(MinterRunPastCheckpoint)
	if err := minter.abi.UnpackIntoInterface(out, "RunPastCheckpoint", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Minter contract.
type MinterSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func MinterSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (minter *Minter) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*MinterSafeCastOverflowedUintDowncast, error) {
	out := new(MinterSafeCastOverflowedUintDowncast)
	if err := minter.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterScheduleLapsed represents a ScheduleLapsed error raised by the Minter contract.
type MinterScheduleLapsed struct {
	LapsedAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func MinterScheduleLapsedErrorID() common.Hash {
	return common.HexToHash("0x370c8062bd2699fe9d10d032919c7a5ac1fa4fc3af82c0700d98e905b2ec3094")
}

// UnpackScheduleLapsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func (minter *Minter) UnpackScheduleLapsedError(raw []byte) (*MinterScheduleLapsed, error) {
	out := new(MinterScheduleLapsed)
	if err := minter.abi.UnpackIntoInterface(out, "ScheduleLapsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterSignersNotAscending represents a SignersNotAscending error raised by the Minter contract.
type MinterSignersNotAscending struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SignersNotAscending()
func MinterSignersNotAscendingErrorID() common.Hash {
	return common.HexToHash("0xaf390151c73b5ec7a799f9d6a3bc3ef13638ed328f158bb2acb6fae7d7a3e65f")
}

// UnpackSignersNotAscendingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SignersNotAscending()
func (minter *Minter) UnpackSignersNotAscendingError(raw []byte) (*MinterSignersNotAscending, error) {
	out := new(MinterSignersNotAscending)
	if err := minter.abi.UnpackIntoInterface(out, "SignersNotAscending", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterStalePlan represents a StalePlan error raised by the Minter contract.
type MinterStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func MinterStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (minter *Minter) UnpackStalePlanError(raw []byte) (*MinterStalePlan, error) {
	out := new(MinterStalePlan)
	if err := minter.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterStringTooLong represents a StringTooLong error raised by the Minter contract.
type MinterStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func MinterStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (minter *Minter) UnpackStringTooLongError(raw []byte) (*MinterStringTooLong, error) {
	out := new(MinterStringTooLong)
	if err := minter.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterTooFewSignatures represents a TooFewSignatures error raised by the Minter contract.
type MinterTooFewSignatures struct {
	Given     *big.Int
	Threshold *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func MinterTooFewSignaturesErrorID() common.Hash {
	return common.HexToHash("0x59b8466f13c4d54554d5f64f08f5b02563132f906fa1ae1e30fbc1e6780e4f08")
}

// UnpackTooFewSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func (minter *Minter) UnpackTooFewSignaturesError(raw []byte) (*MinterTooFewSignatures, error) {
	out := new(MinterTooFewSignatures)
	if err := minter.abi.UnpackIntoInterface(out, "TooFewSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongChain represents a WrongChain error raised by the Minter contract.
type MinterWrongChain struct {
	Given    *big.Int
	Expected *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func MinterWrongChainErrorID() common.Hash {
	return common.HexToHash("0x24497bc308635bccbc06f4997297d2158da178be2267eeead419bfdb19d42d4b")
}

// UnpackWrongChainError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func (minter *Minter) UnpackWrongChainError(raw []byte) (*MinterWrongChain, error) {
	out := new(MinterWrongChain)
	if err := minter.abi.UnpackIntoInterface(out, "WrongChain", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongFee represents a WrongFee error raised by the Minter contract.
type MinterWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func MinterWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (minter *Minter) UnpackWrongFeeError(raw []byte) (*MinterWrongFee, error) {
	out := new(MinterWrongFee)
	if err := minter.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroAddress represents a ZeroAddress error raised by the Minter contract.
type MinterZeroAddress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAddress()
func MinterZeroAddressErrorID() common.Hash {
	return common.HexToHash("0xd92e233df2717d4a40030e20904abd27b68fcbeede117eaaccbbdac9618c8c73")
}

// UnpackZeroAddressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAddress()
func (minter *Minter) UnpackZeroAddressError(raw []byte) (*MinterZeroAddress, error) {
	out := new(MinterZeroAddress)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroAddress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Minter contract.
type MinterZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func MinterZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (minter *Minter) UnpackZeroCheckpointSizeError(raw []byte) (*MinterZeroCheckpointSize, error) {
	out := new(MinterZeroCheckpointSize)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroTimelock represents a ZeroTimelock error raised by the Minter contract.
type MinterZeroTimelock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroTimelock()
func MinterZeroTimelockErrorID() common.Hash {
	return common.HexToHash("0xa181d65281ce59e5d5aa9cb4661b2ab7ed36c216d6193024c090b7ca009837aa")
}

// UnpackZeroTimelockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroTimelock()
func (minter *Minter) UnpackZeroTimelockError(raw []byte) (*MinterZeroTimelock, error) {
	out := new(MinterZeroTimelock)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroTimelock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMetaData contains all meta data concerning the Vault contract.
var VaultMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"uint32[3]\",\"name\":\"depths\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"address\",\"name\":\"dollar\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"admin\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"dailyLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64[3]\",\"name\":\"room\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"authorizationNonce\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"authorizationUsed\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"backing\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"cancel\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"checkpointSize\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"due\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structIInbox.Cursor[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"depositFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit[]\",\"name\":\"orders\",\"type\":\"tuple[]\"}],\"name\":\"depositMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"depths\",\"outputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"\",\"type\":\"uint32[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"fee\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"\",\"type\":\"uint128\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"isConsumed\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"name\":\"isMonitor\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"isVoid\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"minimum\",\"outputs\":[{\"internalType\":\"uint48\",\"name\":\"\",\"type\":\"uint48\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"owed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"payDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"readyAt\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"internalType\":\"structIVault.Debt[]\",\"name\":\"forgedDebts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint256\",\"name\":\"neededBacking\",\"type\":\"uint256\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"schedule\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newAdmin\",\"type\":\"address\"}],\"name\":\"setAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"setMonitor\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"newSigners\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"newThreshold\",\"type\":\"uint8\"}],\"name\":\"setSigners\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint48\",\"name\":\"newMinimum\",\"type\":\"uint48\"},{\"internalType\":\"uint128\",\"name\":\"newFee\",\"type\":\"uint128\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"signers\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"due\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structIInbox.Cursor[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"dailyLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burstLeft\",\"type\":\"uint64\"},{\"internalType\":\"uint64[3]\",\"name\":\"room\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"threshold\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"timelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalOwed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"}],\"name\":\"AdminSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Cancelled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"dailyCap\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"burstCap\",\"type\":\"uint64\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"DebtPaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"DebtVoided\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Executed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"MonitorSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Parked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"kind\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"amount\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"uint40\",\"name\":\"detail\",\"type\":\"uint40\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"previous\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"indexed\":false,\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Scheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"}],\"name\":\"SignersSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"fee\",\"type\":\"uint128\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationUsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadDepths\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"signers\",\"type\":\"uint256\"}],\"name\":\"BadThreshold\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"LifetimeTooShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recovered\",\"type\":\"address\"}],\"name\":\"NotASigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"NotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"NotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"NothingOwed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"RunPastCheckpoint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"lapsedAt\",\"type\":\"uint256\"}],\"name\":\"ScheduleLapsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SignersNotAscending\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"}],\"name\":\"TooFewSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"TooLittleBacking\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooLittleGas\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultCannotPay\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"received\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"asked\",\"type\":\"uint256\"}],\"name\":\"WrongAmountReceived\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAddress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroTimelock\",\"type\":\"error\"}]",
	ID:  "152a83ec69a144b8093a173ad8d9e57938",
	Bin: "0x61022080604052346109a457616769803803809161001d82856109c0565b83398101906040818303126109a45780516001600160401b0381116109a45781016101c0818403126109a4576040519261018084016001600160401b038111858210176108125760405281518452610077602083016109e3565b926020850193845261008b604084016109e3565b936040860194855282607f850112156109a45760405194606086016001600160401b038111878210176108125760405260c08501868582116109a45760608701905b8282106109a85750506100e690606089019788526109f7565b6080880190815260e08601519093906001600160401b0381116109a4578561010f918801610a08565b60a089019081526101008701519560ff871687036109a45760c08a0196875261013b6101208901610a77565b9260e08b019384526101506101408a01610a77565b946101008c019586526101666101608b016109e3565b6101208d019081526101808b01519093906001600160401b0381116109a4578b019061019191610a08565b996101408d019a8b526101a0016101a7906109f7565b916101608d019283526020016101bc906109e3565b97604051906101cc6040836109c0565b6007825260208201926654726573746c6560c81b8452604051956101f16040886109c0565b600187526020870195603160f81b8752805163ffffffff1615610995575163ffffffff16608052516001600160a01b03168015610986575f80546001600160a01b031916821781557f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c9080a25f5b8d5180518210156102c957600191906001600160a01b0390610282908390610a8b565b5116805f528260205260405f208360ff198254161790557fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161025f565b50508e9c508d630f42400066ffffffffffff001960035416176003558d5146148015610974575b61073c57519163ffffffff83511615801561095a575b801561093d575b61092e5763ffffffff8151161561091f5760a08c90528d5160c0528a516001600160a01b0390811660e0529151909116610100525163ffffffff16610120525f90815b600381106108f55750506004555f5b600360ff8216106108bb575061037481610aea565b6101e05261038184610aea565b6102005251902091826101a052519020806101c05246610160526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526103ec60c0826109c0565b5190206101405230610180525194518551959060ff81166003811080156108b2575b80156108a5575b61088e575f5b600f5481101561046f577f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8028101546001600160a01b03165f908152601060205260409020805460ff1916905560010161041b565b5088975f805b82821061082657505083519290506001600160401b0383116108125768010000000000000000831161081257600f5483600f558084106107e7575b50602084019283600f5f5260205f205f5b8381106107ca575050600e805460ff60401b1916604094851b68ff0000000000000000161790555050805181815293519084018190526060840192905f5b8181106107ab575050509180917fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf9360208301520390a15190516001600160401b0391821691811690818318828410028218643a35294400610564600a830483610b55565b106107995750916040917f370e96a89193a7eaab74f8acb345d8f08e199eee1dbfa9befd2ea6c82afe3c98936105a261059b610b76565b9190610c40565b60175490916001600160c01b0319906105ba90610c40565b426018819055610e1090045f52601960209081526001600160801b03196001600160801b0390941660809590951b600160801b600160c01b03169490941760c09190911b919091161716841791851b6fffffffffffffffff000000000000000016919091176017558351928352820152a15f5b600360ff82161061074b57823b1561073c57604051615af79081610c7282396080518181816116090152611b8e015260a05181818161023f01528181610f6a015281816111c401528181611d6c015281816127ff01528181612d5401528181613257015281816133f60152818161494f0152615a9a015260c05181611317015260e05181818161118501528181611b4d01528181612d1501526133b701526101005181818161114601528181611afc01528181612cd601526133780152610120518161254f01526101405181615626015261016051816156e3015261018051816155f701526101a0518161567501526101c0518161569b01526101e051816121c9015261020051816121f30152f35b63c4c321d160e01b5f5260045ffd5b83518251610768918391309146916001600160a01b031690610a9f565b60038210156107855781600191601260ff94841b0155011661062d565b634e487b7160e01b5f52603260045260245ffd5b6309e74dbb60e01b5f5260045260245ffd5b82516001600160a01b03168552602094850194909201916001016104ff565b82516001600160a01b0316818301556020909201916001016104c1565b600f5f52838060205f20019103905f5b8281106108055750506104b0565b5f828201556001016107f7565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b036108388388610a8b565b51166001600160a01b03909116101561087f5760016001600160a01b0361085f8388610a8b565b511691825f52601060205260405f208260ff198254161790550190610475565b63af39015160e01b5f5260045ffd5b879063b8f1f4df60e01b5f5260045260245260445ffd5b508760011c811115610415565b5087811161040e565b60c05160e0516108d89183916001600160a01b0316903046610a9f565b60038210156107855781600191600660ff94841b0155011661035f565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b19161793019101610350565b631039347b60e11b5f5260045ffd5b6381150ab760e01b5f5260045ffd5b5063ffffffff60408401511663ffffffff6020850151161161030d565b5063ffffffff60208401511663ffffffff84511611610306565b508a516001600160a01b0316156102f0565b63d92e233d60e01b5f5260045ffd5b6350c0eb2960e11b5f5260045ffd5b5f80fd5b602080916109b5846109f7565b8152019101906100cd565b601f909101601f19168101906001600160401b0382119082101761081257604052565b51906001600160a01b03821682036109a457565b519063ffffffff821682036109a457565b9080601f830112156109a4578151916001600160401b038311610812578260051b9060405193610a3b60208401866109c0565b84526020808501928201019283116109a457602001905b828210610a5f5750505090565b60208091610a6c846109e3565b815201910190610a52565b51906001600160401b03821682036109a457565b80518210156107855760209160051b010190565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610ae460c0826109c0565b51902090565b601f815111610b15576020815191015160208210610b06571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fd5b91908203918211610b6257565b634e487b7160e01b5f52601160045260245ffd5b60185490610b848242610b55565b6017549190604083901c6001600160401b03168082029180159083049091141715610b625760288360c01c91048103908111150290610e108042049404926019610bce8587610b55565b1015610c375792939260801c6001600160401b03165b84841180610c2c575b15610c2557601819840190848211610b6257610c15915f52601960205260405f205490610b55565b928015610b62575f190192610be4565b9350909150565b506019841015610bed565b505f9350909150565b6001600160401b038111610c5a576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffdfe608060405260033611610010575f80fd5b5f5f3560e01c8063046f7da214613feb57806307ab54c11461399b578063162ce8bc14613947578063200d2ed21461374e57806324b3d2a01461358357806326eb0f4a146134d85780633db078aa14612ec15780633e7fa1e014612e985780634076e0701461273e57806342cde4e81461271a57806346f0975a1461267757806352d6804d1461264e578063562aa201146126045780635a2bf4c6146125965780635c975abb14612573578063643fabca14612532578063704b6c02146123935780638456cb59146122c757806384b0196e146121af578063900cf0cf146121875780639bdd961c1461210b578063bd36d2a314611f4c578063bea2080114611f22578063bf5f154314611e9e578063bf7b69ee14611cc9578063c4d252f514611c3a578063c9503fe214611c0e578063ce11e6ab14611be5578063d113b95c14611bb2578063d33219b414611b71578063d598215b14611b20578063d6c0b2c414611acf578063daf3f08b14611667578063db26e34d1461154a578063ddca3f4314611517578063de242ff4146114ed578063df18e047146114a8578063e7fa9f7d1461148a578063e7ff05291461133a578063e9518196146112ff578063ec2cb2ee14610b1b578063f4287aba14610a73578063f851a44014610a40578063f8fa4257146109ac578063fa1be049146102665763fc0c546a14610213575f80fd5b34610263578060031936011261026357602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b80fd5b50346102635760606003193601126102635760043567ffffffffffffffff81116109a85780600401918136036101c06003198201126109a8576024359367ffffffffffffffff85116109a457366023860112156109a45784600401359167ffffffffffffffff83116109a0576024860195602436918560061b0101116109a057604435936102f26146f1565b6102fb366145b7565b6103086040519182614341565b3681528160208201926102635750365f83375f60203683010152519020805f52600260205260405f2054801561097457804210610949576212750081018091116108c95780421161091e5750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a260ff60035416156108f65761039a8261477d565b67ffffffffffffffff80600e54169116036105165791926024850192905f5b60ff811690600382101561056b576103d18287614462565b3590600381101561053e578060011b92601284601101940192835403610516576060028901916104036084840161477d565b9260a48101356fffffffffffffffffffffffffffffffff81168091036105125760ff956fffffffffffffffffffffffffffffffff610508926104c767ffffffffffffffff6001998160405191610458836142ed565b168082525f60208301526040820194855260c49890980135606090910190815285547fffffffffffffffffffffffffffffffff0000000000000000000000000000000016919097167fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff16178455565b5182546fffffffffffffffffffffffffffffffff16911660801b7fffffffffffffffffffffffffffffffff0000000000000000000000000000000016179055565b51905501166103b9565b5f80fd5b7f0f5bec00000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd5b50508487879394955f946101a48101955b610586878a614ecf565b90508110156106015788906105bd6105b8826105aa8b60406105b08484848b614ecf565b90614f23565b013596614ecf565b6147d3565b91600383101561053e5760019267ffffffffffffffff6105ed60206105e78f6105aa8f8992614ecf565b0161477d565b165f52601a0160205260405f20550161057c565b509087869288600e549467ffffffffffffffff86169567ffffffffffffffff87146108c95767ffffffffffffffff60017fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000009801169687911617600e556060604051956020875267ffffffffffffffff61067e6101e0890197614279565b16602088015260408701375f6084840160a087015b60038310610872575050507fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdd9035910181121561051257016024600482013591019167ffffffffffffffff82116105125760608202360383136105125781906101c08086015252610200830191905f905b8082106108285750505090807fcc87be923c4d977086f358ed2d9bb6640c0461a2238e151d3183a38ba7d2b3aa920390a25f5b8281106107965783610747614906565b90601e549061075681836144fe565b831061075e57005b610767916144fe565b907ff86ca763000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b806107c46107af6107aa60019487876146e1565b61450b565b60206107bc8488886146e1565b0135906148c6565b6107d26107aa8286866146e1565b7f14d63923c936c06954e136d2d9a1e048b1a9c9cd4771d95c56bb345c2a10e7f3602073ffffffffffffffffffffffffffffffffffffffff81610816868a8a6146e1565b0135936040519485521692a201610737565b90919283359060ff82168092036105125760608160019382935267ffffffffffffffff61085760208901614279565b16602082015260408701356040820152019401920190610704565b67ffffffffffffffff61088483614279565b1681526020820135906fffffffffffffffffffffffffffffffff8216809203610512576060816001936020839401526040850135604082015201920192019190610693565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b7f733169a2000000000000000000000000000000000000000000000000000000005f5260045ffd5b7f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b507fa24e530a000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b8380fd5b8280fd5b5080fd5b5034610263576040600319360112610263576109c661423b565b6109ce61424b565b916003821015610a13576020600180858567ffffffffffffffff66ffffffffffffff8360081c16165f52601a01845260ff60405f205491161c16146040519015158152f35b807f4e487b7100000000000000000000000000000000000000000000000000000000602492526032600452fd5b503461026357806003193601126102635773ffffffffffffffffffffffffffffffffffffffff6020915416604051908152f35b503461026357604060031936011261026357610a8d614262565b610a9561424b565b90610a9e6146f1565b60175467ffffffffffffffff811667ffffffffffffffff831611908115610afa575b50610ad25790610acf91614d3c565b80f35b6004837fefadffe6000000000000000000000000000000000000000000000000000000008152fd5b67ffffffffffffffff915060401c1667ffffffffffffffff8316115f610ac0565b5061012060031936011261026357610b3161408b565b9060807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdc3601126102635760c4359160ff831680930361051257610b73614832565b60443592610b7f614906565b9160035460ff81166112d7576fffffffffffffffffffffffffffffffff9060381c168034036112a8575073ffffffffffffffffffffffffffffffffffffffff6084359116808552600b6020526040852082865260205260ff60408620541661127a57808552600b602052604085208286526020526040852060017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0082541617905560643563ffffffff8116808214159384610512578161126c5763ffffffff610e105b1692610384841061123a576024359573ffffffffffffffffffffffffffffffffffffffff87169485880361051257610c8064ffffffffff91426144fe565b1665ffffffffffff60035460081c16808d10801561122c575b6111f45750851580156111eb575b80156111ac575b801561116d575b801561112e575b6111025765ffffffffffff8c1660405191610cd683614325565b60018352602083018981526040840189815260608501848152608086019384529193633b9aca0081116110e757505f925b600384101561053e578360011b92836005019586549467ffffffffffffffff861660010167ffffffffffffffff169783519665ffffffffffff88168160401c6fffffffffffffffffffffffffffffffff160160401b77ffffffffffffffffffffffffffffffff000000000000000016907fffffffffffffffff00000000000000000000000000000000ffffffffffffffff1617815567ffffffffffffffff891681547fffffffffffffffffffffffffffffffffffffffffffffffff0000000000000000161790556006018054958951908351908751908751916040519360208501958c875260f81b7fff0000000000000000000000000000000000000000000000000000000000000016604086015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016604185015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016605584015260d01b7fffffffffffff000000000000000000000000000000000000000000000000000016606983015260d81b7fffffffffff00000000000000000000000000000000000000000000000000000016606f82015260548152610ecd607482614341565b51902090555173ffffffffffffffffffffffffffffffffffffffff16965160ff16925173ffffffffffffffffffffffffffffffffffffffff16905165ffffffffffff16915164ffffffffff1692604051968752602087015260408601526060850152608084015260a08301528560c083015260ff169060e07fc61a7ded0716bb7f78c697ac51062ae3f1eaa7d86eb23591400e46717fcd201791a37f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff169650610512575060405191602083019384526040830152606082015260608152610fca608082614341565b51902091803b156110e357859291836101249260405196879586947fef55bec600000000000000000000000000000000000000000000000000000000865260048601523060248601528b604486015283606486015260a435608486015260a485015260c484015260e43560e4840152610104356101048401525af180156110d85783906110c1575b505061105c614906565b9081039081111502918083036110935750807f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d80f35b6044927f1ff641ae000000000000000000000000000000000000000000000000000000008352600452602452fd5b6110ca91614341565b815f126109a8575f82611052565b6040513d85823e3d90fd5b8580fd5b6405d21dba00106110fb5760015b92610d07565b60026110f5565b857ff66e9048000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168614610cbc565b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168614610cb5565b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168614610cae565b50308614610ca7565b8c7fa8cc372f000000000000000000000000000000000000000000000000000000005f52600452602452643a3529440060445260645ffd5b50643a352944008d11610c99565b837f85884ce3000000000000000000000000000000000000000000000000000000005f5260045261038460245260445ffd5b5f945063ffffffff83610c42565b7f98de5035000000000000000000000000000000000000000000000000000000008552600452602452604483fd5b7f23b18f5f00000000000000000000000000000000000000000000000000000000855234600452602452604484fd5b6004857fa792dfa3000000000000000000000000000000000000000000000000000000008152fd5b503461026357806003193601126102635760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b503461026357604060031936011261026357611354614262565b9061135d61424b565b906113666146f1565b61136f366145b7565b61137c6040519182614341565b3681528160208201926102635750365f83375f6020368301015251902091825f52600260205260405f205492831561145f57834210611433576212750084018094116108c957834211611407576114059350805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2614d3c565b005b837f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b837f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7fa24e530a000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b50346102635780600319360112610263576020601e54604051908152f35b503461026357602060031936011261026357604060209173ffffffffffffffffffffffffffffffffffffffff6114dc61408b565b168152601d83522054604051908152f35b503461026357806003193601126102635760e061150861462f565b6115156040518092614170565bf35b503461026357806003193601126102635760206fffffffffffffffffffffffffffffffff60035460381c16604051908152f35b50346102635760206003193601126102635760043567ffffffffffffffff81116109a857366023820112156109a85780600401359067ffffffffffffffff82116109a457602481019060248336920101116109a457917f57ea40c98f2a8f6e0a778179eed2e6fa403f3c13c9dcae1b65ef18c33678bcb06040926020946115cf6146f1565b61165c6115db836145b7565b6115e787519182614341565b83815287810190848483375f89868301015251902095869561162f63ffffffff7f000000000000000000000000000000000000000000000000000000000000000016426144fe565b87825260028a528282205586815260028952205491604051938493845260408985015260408401916145f1565b0390a2604051908152f35b50346102635760406003193601126102635760043567ffffffffffffffff81116109a85761169990369060040161405a565b9160243560ff811691828203610512576116b16146f1565b6116ba366145b7565b6116c76040519182614341565b3681528160208201926102635750365f83375f60203683010152519020805f52600260205260405f2054801561097457804210610949576212750081018091116108c95780421161091e5750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a267ffffffffffffffff841161197e578360051b92602084019461176b6040519687614341565b85526020850190819481019036821161051257915b818310611aa257505050835192600383108015611a99575b8015611a8c575b611a5c575f5b600f548110156118235760019073ffffffffffffffffffffffffffffffffffffffff817f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8020154165f52601060205260405f207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff008154169055016117a5565b5084935f805b8282106119ab5750505083519067ffffffffffffffff821161197e5768010000000000000000821161197e5781600f5481600f5580821061193d575b5050600f5f525f5b8281106118f3577fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf6118e88787877fffffffffffffffffffffffffffffffffffffffffffffff00ffffffffffffffff68ff0000000000000000600e549260401b16911617600e556040519283926040845260408401906141f2565b9060208301520390a1005b600190602073ffffffffffffffffffffffffffffffffffffffff845116930192817f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac80201550161186d565b035f5b81811061194f57839150611865565b5f8482017f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac8020155600101611940565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b73ffffffffffffffffffffffffffffffffffffffff806119cb848a614a61565b511691161015611a3457600173ffffffffffffffffffffffffffffffffffffffff6119f68389614a61565b511691825f52601060205260405f20827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff008254161790550190611829565b7faf390151000000000000000000000000000000000000000000000000000000005f5260045ffd5b50507fb8f1f4df000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b508360011c83111561179f565b50838311611798565b823573ffffffffffffffffffffffffffffffffffffffff8116810361051257815260209283019201611780565b5034610263578060031936011261026357602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5034610263578060031936011261026357602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5034610263578060031936011261026357602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5034610263578060031936011261026357610acf73ffffffffffffffffffffffffffffffffffffffff82541647906149bc565b5034610263578060031936011261026357610120611c0161453d565b61151560405180926140ae565b50346102635780600319360112610263576020611c29614906565b601e54810360405191811115028152f35b503461026357602060031936011261026357600435611c576146f1565b8082526002602052604082205415611c9e5780825260026020528160408120557fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb708280a280f35b7fa24e530a000000000000000000000000000000000000000000000000000000008252600452602490fd5b503461026357602060031936011261026357611ce361408b565b60ff60035416611e7657611cf5614832565b73ffffffffffffffffffffffffffffffffffffffff8116808352601d6020526040832054918215611e4a5782611d2a916148c6565b807fc75e95ca1d8e8b97e6452ce2acc93a4f8f9f5779fbced06e43809b0d4e4e3ce46020604051858152a273ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001691604051917fa9059cbb00000000000000000000000000000000000000000000000000000000855260045260245260208360448180865af1906001845114821615611e2a575b5015611dff5750807f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d80f35b7f5274afe7000000000000000000000000000000000000000000000000000000008252600452602490fd5b6001821516611e425750813b15153d1516165f611dd2565b3d84823e3d90fd5b602484837f751b0fda000000000000000000000000000000000000000000000000000000008252600452fd5b6004827fa792dfa3000000000000000000000000000000000000000000000000000000008152fd5b503461026357806003193601126102635760609081604051611ec08282614341565b3690376040519063ffffffff6004548181168452818160201c16602085015260401c166040830152611ef28383614341565b6040519190825b60038210611f0657505050f35b60208060019263ffffffff865116815201930191019091611ef9565b50346102635760206003193601126102635760406020916004358152600283522054604051908152f35b5034610263576040600319360112610263576004359065ffffffffffff8216918281036109a8576024356fffffffffffffffffffffffffffffffff81169283820361051257611f996146f1565b611fa2366145b7565b611faf6040519182614341565b3681528160208201926102635750365f83375f60203683010152519020805f52600260205260405f2054801561097457804210610949576212750081018091116108c95780421161091e5750805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2831580156120fd575b6120c357917f431260ad1bd7f1c587749cc0c7bf87c806b691d511f11f2a53da8b63cadabc6493916040937fffffffffffffffffff00000000000000000000000000000000000000000000ff66ffffffffffff0076ffffffffffffffffffffffffffffffff000000000000006003549360381b169360081b169116171760035582519182526020820152a1005b837fa8cc372f000000000000000000000000000000000000000000000000000000005f526004526001602452643a3529440060445260645ffd5b50643a352944008411612036565b50346102635760806003193601126102635760043573ffffffffffffffffffffffffffffffffffffffff81169081810361051257506044359063ffffffff8216808303610512576020925060405190838201928352604082015260643560608201526060815261217c608082614341565b519020604051908152f35b5034610263578060031936011261026357602067ffffffffffffffff600e5416604051908152f35b503461026357806003193601126102635761226b906121ed7f0000000000000000000000000000000000000000000000000000000000000000615709565b906122177f0000000000000000000000000000000000000000000000000000000000000000615709565b9060206122796040519361222b8386614341565b8385525f3681376040519687967f0f00000000000000000000000000000000000000000000000000000000000000885260e08589015260e088019061428e565b90868203604088015261428e565b904660608601523060808601528260a086015284820360c08601528080855193848152019401925b8281106122b057505050500390f35b8351855286955093810193928101926001016122a1565b5034610263578060031936011261026357338152600160205260ff6040822054161580612372575b6123465760017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff006003541617600355337f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a2588280a280f35b807f022cdd0e000000000000000000000000000000000000000000000000000000006024925233600452fd5b5073ffffffffffffffffffffffffffffffffffffffff8154163314156122ef565b5034610263576020600319360112610263576123ad61408b565b906123b66146f1565b6123bf366145b7565b6123cc6040519182614341565b368152602081019150365f83375f6020368301015251902090815f52600260205260405f205491821561145f57824210612506576212750083018093116108c9578242116124da5773ffffffffffffffffffffffffffffffffffffffff9250805f5260026020525f60408120557fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a21680156124b257807fffffffffffffffffffffffff00000000000000000000000000000000000000005f5416175f557f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2005b7fd92e233d000000000000000000000000000000000000000000000000000000005f5260045ffd5b827f370c8062000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b827f5a997526000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b5034610263578060031936011261026357602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5034610263578060031936011261026357602060ff600354166040519015158152f35b5034610263576040600319360112610263576125b061423b565b9067ffffffffffffffff6125c261424b565b1680151591826125da575b6020836040519015158152f35b9091506003831015610a13575067ffffffffffffffff60209260011b601101541610155f806125cd565b50346102635760206003193601126102635760ff604060209273ffffffffffffffffffffffffffffffffffffffff61263a61408b565b168152600184522054166040519015158152f35b5034610263578060031936011261026357602065ffffffffffff60035460081c16604051908152f35b503461026357806003193601126102635760405180916020600f54928381520191600f82527f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac802915b8181106126ee576126ea856126d681870382614341565b6040519182916020835260208301906141f2565b0390f35b825473ffffffffffffffffffffffffffffffffffffffff168452602090930192600192830192016126bf565b5034610263578060031936011261026357602060ff600e5460401c16604051908152f35b506020600319360112610263576004359067ffffffffffffffff8211610263573660238301121561026357816004013567ffffffffffffffff81116109a8576024830192602436918360071b0101116109a857612799614832565b60035460ff8116612e70578115612e485760381c6fffffffffffffffffffffffffffffffff166127c981836148a6565b3403612e0f575091819282915b8183106128ca575050506127e8614906565b73ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166040517f23b872dd00000000000000000000000000000000000000000000000000000000845233600452306024528460445260208460648180865af19060018551148216156128a9575b604052836060521561287e575061105c614906565b7f5274afe7000000000000000000000000000000000000000000000000000000008352600452602482fd5b9060018115166128c157823b15153d15161690612869565b503d84823e3d90fd5b9091936128d88584846144ee565b6040810163ffffffff6128ea8261452c565b16612dfc575063ffffffff610e105b166103848110612dcb5761290c8261450b565b64ffffffffff612921602085013593426144fe565b169065ffffffffffff60035460081c168084108015612dbd575b612d84575073ffffffffffffffffffffffffffffffffffffffff169182158015612d7b575b8015612d3c575b8015612cfd575b8015612cbe575b612c925765ffffffffffff16926040519361298f85614325565b60018552602085019333855260408601908152606086019180835260808701948552633b9aca008111155f14612c77575089935b6003851015612c4a578460011b92836005019687549467ffffffffffffffff861660010167ffffffffffffffff169883519665ffffffffffff88168160401c6fffffffffffffffffffffffffffffffff160160401b77ffffffffffffffffffffffffffffffff000000000000000016907fffffffffffffffff00000000000000000000000000000000ffffffffffffffff1617815567ffffffffffffffff8a1681547fffffffffffffffffffffffffffffffffffffffffffffffff0000000000000000161790556006018054958a51908351908751908751916040519360208501958c875260f81b7fff0000000000000000000000000000000000000000000000000000000000000016604086015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016604185015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016605584015260d01b7fffffffffffff000000000000000000000000000000000000000000000000000016606983015260d81b7fffffffffff00000000000000000000000000000000000000000000000000000016606f82015260548152612b89607482614341565b51902090555173ffffffffffffffffffffffffffffffffffffffff16975160ff16925173ffffffffffffffffffffffffffffffffffffffff16905165ffffffffffff16915164ffffffffff1692604051978852602088015260408701526060860152608085015260a08401526060013560c083015260ff169060e07fc61a7ded0716bb7f78c697ac51062ae3f1eaa7d86eb23591400e46717fcd201791a3612c328584846144ee565b60200135612c3f916144fe565b9360010191906127d6565b60248b7f4e487b710000000000000000000000000000000000000000000000000000000081526032600452fd5b6405d21dba0010612c8b5760015b936129c3565b6002612c85565b602488847ff66e9048000000000000000000000000000000000000000000000000000000008252600452fd5b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168314612975565b5073ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016831461296e565b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168314612967565b50308314612960565b88606491857fa8cc372f000000000000000000000000000000000000000000000000000000008352600452602452643a35294400604452fd5b50643a35294400841161293b565b7f85884ce3000000000000000000000000000000000000000000000000000000008652600452610384602452604485fd5b612e0a63ffffffff9161452c565b6128f9565b60449350612e1c916148a6565b7f23b18f5f00000000000000000000000000000000000000000000000000000000825234600452602452fd5b6004837fade576c5000000000000000000000000000000000000000000000000000000008152fd5b6004837fa792dfa3000000000000000000000000000000000000000000000000000000008152fd5b5034610263578060031936011261026357610180612eb4614473565b6115156040518092614105565b50608060031936011261026357612ed6614832565b60035460ff8116611e76576fffffffffffffffffffffffffffffffff9060381c168034036134a9575060443563ffffffff81168082036109a45761349e575063ffffffff610e105b1690610384821061346d5760043573ffffffffffffffffffffffffffffffffffffffff8116908181036109a4575064ffffffffff612f5f60243594426144fe565b169065ffffffffffff60035460081c16808510801561345f575b61342657508015801561341d575b80156133de575b801561339f575b8015613360575b613335576040519165ffffffffffff8516612fb684614325565b60018452602084019233845260408501908152606085019180835260808601938452633b9aca008111155f1461331a575085925b60038410156132ed578360011b92836005019586549467ffffffffffffffff861660010167ffffffffffffffff169783519665ffffffffffff88168160401c6fffffffffffffffffffffffffffffffff160160401b77ffffffffffffffffffffffffffffffff000000000000000016907fffffffffffffffff00000000000000000000000000000000ffffffffffffffff1617815567ffffffffffffffff891681547fffffffffffffffffffffffffffffffffffffffffffffffff0000000000000000161790556006018054958951908351908751908751916040519360208501958c875260f81b7fff0000000000000000000000000000000000000000000000000000000000000016604086015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016604185015260601b7fffffffffffffffffffffffffffffffffffffffff00000000000000000000000016605584015260d01b7fffffffffffff000000000000000000000000000000000000000000000000000016606983015260d81b7fffffffffff00000000000000000000000000000000000000000000000000000016606f820152605481526131b0607482614341565b51902090555173ffffffffffffffffffffffffffffffffffffffff16965160ff16925173ffffffffffffffffffffffffffffffffffffffff16905165ffffffffffff16915164ffffffffff1692604051968752602087015260408601526060850152608084015260a083015260643560c083015260ff169060e07fc61a7ded0716bb7f78c697ac51062ae3f1eaa7d86eb23591400e46717fcd201791a3613255614906565b7f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff166040517f23b872dd000000000000000000000000000000000000000000000000000000008452336004523060245284604452838083815a93606492602095f19084516001148216156128a957604052836060521561287e575061105c614906565b6024877f4e487b710000000000000000000000000000000000000000000000000000000081526032600452fd5b6405d21dba001061332e5760015b92612fea565b6002613328565b7ff66e9048000000000000000000000000000000000000000000000000000000008352600452602482fd5b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168114612f9c565b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168114612f95565b5073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168114612f8e565b50308114612f87565b83606491867fa8cc372f000000000000000000000000000000000000000000000000000000008352600452602452643a35294400604452fd5b50643a352944008511612f79565b6044917f85884ce3000000000000000000000000000000000000000000000000000000008252600452610384602452fd5b63ffffffff90612f1e565b7f23b18f5f00000000000000000000000000000000000000000000000000000000825234600452602452604490fd5b5034610263576040600319360112610263576134f261408b565b602435908115158092036109a457602073ffffffffffffffffffffffffffffffffffffffff7fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c7926135416146f1565b169283855260018252604085207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0081541660ff8316179055604051908152a280f35b50346102635760c0600319360112610263573660c4116102635760606040516135ac8282614341565b81368237826004935b60ff811660038110156136705760038110156136445760ff918161363c60019360061b89016040516020808201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af845267ffffffffffffffff61361882614279565b16604084015201358a820152898152613632608082614341565b5190209187614462565b5201166135b5565b6032867f4e487b71000000000000000000000000000000000000000000000000000000005f525260245ffd5b5050908267ffffffffffffffff600e5416916040516020810191829095905b600382106137385760206042878787878281526136ad608082614341565b5190209060405191858301937ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598855260408401528183015281526136f2608082614341565b5190206136fd6155e0565b90604051917f190100000000000000000000000000000000000000000000000000000000000083526002830152602282015220604051908152f35b602080600192895181520197019101909561368f565b503461026357806003193601126102635760405161376b816142d1565b818152816020820152816040820152606080820152613788614382565b60808201526137956143c8565b60a082015260c06137a4614414565b91015260ff60035416600e5490604051908193846020600f549485815201600f83527f8d1108e10bcb7c27dddfc02ed9d693a074039d026cf4ea4240b40f7d581ac80283955b808710613915575050613801929394500385614341565b61380961453d565b613811614473565b9161381a61462f565b9560405194613828866142d1565b1515855260ff602086019667ffffffffffffffff8116885281604088019160401c168152606087019283526080870194855260a0870195865260c0870198895267ffffffffffffffff6040519860208a526104208a019851151560208b01525116604089015251166060870152519361040060808701528451809152602061044087019501915b8181106138e957505050936138dd6126ea926138d186975160a08801906140ae565b516101c0860190614105565b51610340840190614170565b825173ffffffffffffffffffffffffffffffffffffffff168652602095860195909201916001016138af565b815473ffffffffffffffffffffffffffffffffffffffff168352600196870196899450602090930192909101906137ea565b50346102635760406003193601126102635760ff604060209273ffffffffffffffffffffffffffffffffffffffff61397d61408b565b168152600b8452818120602435825284522054166040519015158152f35b346105125760406003193601126105125760043567ffffffffffffffff8111610512576139cc90369060040161405a565b60243567ffffffffffffffff81116105125780600401906064369101116105125760ff60035416613fc3576139ff614832565b81159182613f9b57600e54604081901c60ff169067ffffffffffffffff165f5b838110613cd3575050505f925f5b60ff8116946003861015613c4057600382101561053e578160011b6011019067ffffffffffffffff8254168461053e578835907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff218a360301821215610512578792613acf8a613aca8d8b60ff613ac36105b886613abd613ab88267ffffffffffffffff9e8901614451565b61477d565b9c614792565b169161473d565b614451565b613ad88161477d565b8486169485911611613c1457613b0690613aff613af58d8d614792565b60208101906147e1565b9189614f4b565b908015613bff575b9985549267ffffffffffffffff84169285841015613bed57159081613bd5575b50613ba1575050916001939167ffffffffffffffff60ff969460401c1610613b5b575b50505b0116613a2d565b81547fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff1660409190911b6fffffffffffffffff0000000000000000161790558880613b51565b9091507f9c559793000000000000000000000000000000000000000000000000000000005f5260045260245260445260645ffd5b905067ffffffffffffffff8460401c1611158d613b2e565b5050505050505050600160ff91613b54565b508167ffffffffffffffff8654161415613b0e565b8a7f614bba47000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b15613cab575f7f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d613c70614906565b601e5490818110613c7d57005b7ff86ca763000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b7ff2ce93c5000000000000000000000000000000000000000000000000000000005f5260045ffd5b613ce58185899497999896959861473d565b92613cf360c08501856147e1565b97909360418906613f6f5760418904828110613f3f57506060966040519a613d1b898d614341565b88368d375f5b60ff81166003811015613dae5760ff918e613da6838e613d448f96600197614451565b90604051906020808301937f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af855267ffffffffffffffff613d8482614279565b1660408501520135818301528152613d9d608082614341565b51902092614462565b520116613d21565b505098965098919492969099604051602081019182905f915b60038310613f29575050509081836042949352613de5608082614341565b519020906040519060208201927ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf5988452896040840152818301528152613e2c608082614341565b519020613e376155e0565b90604051917f190100000000000000000000000000000000000000000000000000000000000083526002830152602282015220915f905f915b838310613e87575050505050600101919091613a1f565b60418301908184116108c957613eac613ea5613eb593868887614f33565b9088615796565b909391936157ca565b73ffffffffffffffffffffffffffffffffffffffff8083169116811115611a3457805f52601060205260ff60405f20541615613efe575091604181018091116108c95791613e70565b7fa0296092000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b6020806001928451815201920192019190613dc7565b90507f59b8466f000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b887f2208c629000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4c3218ea000000000000000000000000000000000000000000000000000000005f5260045ffd5b7fa792dfa3000000000000000000000000000000000000000000000000000000005f5260045ffd5b34610512575f600319360112610512576140036146f1565b60035460ff8116156108f6577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00166003557f62451d457bc659158be6e6247f56ec1df424a5c7597f71c20c2bc44e0965c8f95f80a1005b9181601f840112156105125782359167ffffffffffffffff8311610512576020808501948460051b01011161051257565b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361051257565b905f905b600382106140bf57505050565b602060606001926040865167ffffffffffffffff81511683526fffffffffffffffffffffffffffffffff85820151168584015201516040820152019301910190916140b2565b905f905b6003821061411657505050565b602060806001926060865167ffffffffffffffff815116835267ffffffffffffffff8582015116858401526fffffffffffffffffffffffffffffffff60408201511660408401520151606082015201930191019091614109565b6080809167ffffffffffffffff815116845267ffffffffffffffff602082015116602085015267ffffffffffffffff604082015116604085015267ffffffffffffffff6060820151166060850152015191015f905b600382106141d257505050565b60208060019267ffffffffffffffff8651168152019301910190916141c5565b90602080835192838152019201905f5b81811061420f5750505090565b825173ffffffffffffffffffffffffffffffffffffffff16845260209384019390920191600101614202565b6004359060ff8216820361051257565b6024359067ffffffffffffffff8216820361051257565b6004359067ffffffffffffffff8216820361051257565b359067ffffffffffffffff8216820361051257565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b60e0810190811067ffffffffffffffff82111761197e57604052565b6080810190811067ffffffffffffffff82111761197e57604052565b6060810190811067ffffffffffffffff82111761197e57604052565b60a0810190811067ffffffffffffffff82111761197e57604052565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff82111761197e57604052565b6040519060606143928184614341565b825f5b8281106143a157505050565b6020906040516143b081614309565b5f81525f838201525f60408201528184015201614395565b6040519060606143d88184614341565b825f5b8281106143e757505050565b6020906040516143f6816142ed565b5f81525f838201525f60408201525f606082015281840152016143db565b6040519061442182614325565b815f81525f60208201525f60408201525f6060820152608060405191614448606084614341565b60603684370152565b90600381101561053e5760061b0190565b90600381101561053e5760051b0190565b61447b6143c8565b5060405161448881614309565b60115f825b6003821061449b5750505090565b600260206001926040516144ae816142ed565b865467ffffffffffffffff8116825267ffffffffffffffff8160401c168483015260801c604082015284870154606082015281520193019101909161448d565b919081101561053e5760071b0190565b919082018092116108c957565b3573ffffffffffffffffffffffffffffffffffffffff811681036105125790565b3563ffffffff811681036105125790565b614545614382565b5060405161455281614309565b60055f825b600382106145655750505090565b6002602060019260405161457881614309565b6fffffffffffffffffffffffffffffffff875467ffffffffffffffff8116835260401c1683820152848701546040820152815201930191019091614557565b67ffffffffffffffff811161197e57601f017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe01660200190565b601f82602094937fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe093818652868601375f8582860101520116010190565b614637614414565b9067ffffffffffffffff61468b8161464d614a75565b91908161467660175492828416908360208c019560401c168552818b5281039081111502614c7d565b16604088015251169081039081111502614c7d565b16606083015260808201905f5b60ff811660038110156146db578160019167ffffffffffffffff6146d06146c86146c360ff97614cc9565b614c7d565b928851614462565b911690520116614698565b50509050565b919081101561053e5760061b0190565b73ffffffffffffffffffffffffffffffffffffffff5f5416330361471157565b7f17a84242000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b919081101561053e5760051b810135907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff2181360301821215610512570190565b3567ffffffffffffffff811681036105125790565b90600381101561053e5760051b810135907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc181360301821215610512570190565b3560ff811681036105125790565b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe181360301821215610512570180359067ffffffffffffffff82116105125760200191813603831361051257565b7f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005c61487e5760017f9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f005d565b7f3ee5aeb5000000000000000000000000000000000000000000000000000000005f5260045ffd5b818102929181159184041417156108c957565b919082039182116108c957565b9073ffffffffffffffffffffffffffffffffffffffff61490192165f52601d60205260405f206148f78282546148b9565b9055601e546148b9565b601e55565b6040517f70a0823100000000000000000000000000000000000000000000000000000000815230600482015260208160248173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa9081156149b1575f91614982575090565b90506020813d6020116149a9575b8161499d60209383614341565b81010312610512575190565b3d9150614990565b6040513d5f823e3d90fd5b814710614a31575f80809373ffffffffffffffffffffffffffffffffffffffff8294836040516149ed602082614341565b52165af1156149f857565b3d15614a09576040513d5f823e3d90fd5b7fd6bda275000000000000000000000000000000000000000000000000000000005f5260045ffd5b50477fcf479181000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b805182101561053e5760209160051b010190565b60185490614a8382426148b9565b906028614aa16017549367ffffffffffffffff8560401c16906148a6565b048260c01c908103908111150290610e108042049404926019614ac485876148b9565b1015614b6b5792939260801c67ffffffffffffffff165b84841180614b60575b15614b59577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe78401908482116108c957614b2a915f52601960205260405f2054906148b9565b9280156108c9577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0192614adb565b9350909150565b506019841015614ae4565b505f9350909150565b90600182015491614b8583426148b9565b916028614ba283549467ffffffffffffffff8660401c16906148a6565b048360c01c908103908111150290610e108042049504936019614bc586886148b9565b1015614c725793946002939093019360801c67ffffffffffffffff165b85841180614c67575b15614c5f577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe78401908482116108c957614c30915f528560205260405f2054906148b9565b9280156108c9577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0192614be2565b945091509150565b506019841015614beb565b5092509250505f9190565b67ffffffffffffffff8111614c995767ffffffffffffffff1690565b7f6dfcc650000000000000000000000000000000000000000000000000000000005f52604060045260245260445ffd5b614cd36017614b74565b91906017549067ffffffffffffffff8083169260401c168260ff829516614d12575b505081039081111502918103908111150290818082109118021890565b614d28919450614d33929350600a8104906148b9565b92600a8104906148b9565b91905f80614cf5565b67ffffffffffffffff169067ffffffffffffffff811690818310828418028218643a35294400614d6f600a8304836148b9565b10614ea45750916040917f370e96a89193a7eaab74f8acb345d8f08e199eee1dbfa9befd2ea6c82afe3c9893614daf614da86017614b74565b9190614c7d565b906fffffffffffffffffffffffffffffffff77ffffffffffffffff000000000000000000000000000000007fffffffffffffffff000000000000000000000000000000000000000000000000614e0760175494614c7d565b60c01b169360801b169116171760175542601855610e1042045f526019602052835f2080549055827fffffffffffffffffffffffffffffffffffffffffffffffff000000000000000060175416176017557fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff6fffffffffffffffff000000000000000060175492861b1691161760175582519182526020820152a1565b7f09e74dbb000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe181360301821215610512570180359067ffffffffffffffff82116105125760200191606082023603831361051257565b919081101561053e576060020190565b90939293848311610512578411610512578101920390565b90939293600382101561053e578160011b91603486066155ad578515801561558a575b615581579067ffffffffffffffff9291614f878261477d565b96836011015497858916958691160367ffffffffffffffff81116108c95767ffffffffffffffff1695866034810204603414871517156108c95781603488021161554e5790614fe49181614fde60348a02826148b9565b91614f33565b929094614ff684876012880154615760565b60208301350361551f57955f965f9961500e85614cc9565b9060ff86166154cd57633b9aca009067ffffffffffffffff66ffffffffffffff6001925b60081c16165f5286601a0160205260405f2054916040519461505386614325565b5f86525f60208701525f60408701525f60608701525f60808701525b898d106152fe575b50505050505086156152f157603402861097806150a16146c361509a6017614b74565b93906144fe565b906fffffffffffffffffffffffffffffffff77ffffffffffffffff000000000000000000000000000000007fffffffffffffffff0000000000000000000000000000000000000000000000006150fd6146c387601754966144fe565b60c01b169360801b169116171760175542601855610e1042045f52601960205260405f2061512c8282546144fe565b905561513a60348804614c7d565b67ffffffffffffffff8087601101541691160167ffffffffffffffff81116108c95767ffffffffffffffff167fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000008660110154161785601101556fffffffffffffffffffffffffffffffff81116152c1576fffffffffffffffffffffffffffffffff16846011015460801c016fffffffffffffffffffffffffffffffff81116108c9576152259085601101906fffffffffffffffffffffffffffffffff7fffffffffffffffffffffffffffffffff0000000000000000000000000000000083549260801b169116179055565b87156152ad575060128301548286116105125761524c868667ffffffffffffffff93615760565b935b8460128201556011015416918511610512577fc5b740531ff7d6679b514bcbdc767ec3fc7bbf39db77de27dea7b4c3eb99ddf69360ff6152a8926040519586958652602086015260606040860152169560608401916145f1565b0390a2565b602067ffffffffffffffff9101359361524e565b7f6dfcc650000000000000000000000000000000000000000000000000000000005f52608060045260245260445ffd5b5060019750505050505050565b9d859e9560018d9e9394959697018367ffffffffffffffff82169f01601481359101359273ffffffffffffffffffffffffffffffffffffffff8260f81c9283835260581c16602082015273ffffffffffffffffffffffffffffffffffffffff8460581c16604082015265ffffffffffff8460281c166060820152608064ffffffffff8516910152600281149081156154c2575b501580156154ae575b801561549a575b61546757808f9160ff1615615442575b5060018760ff8293161c161461540a578665ffffffffffff8260281c16830111615400578f9695949392918e9160281c65ffffffffffff16019f6153f5918b6158a2565b6034905b019b61506f565b509d819c50615077565b509d94939291906034908d60ff8b167f382937b4ca84e96d3f247d2aaed634f0a1676f5ccf7816c65a89c2b95280fc4a5f80a36153f9565b60081c66ffffffffffffff165f908152601a8c016020526040902054965060016153b1565b8e60ff8c7ff3ba5d36000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b508465ffffffffffff8360281c16116153a1565b508565ffffffffffff8360281c161061539a565b60039150145f615391565b60ff86166001036154fb576405d21dba009067ffffffffffffffff66ffffffffffffff633b9aca0192615032565b643a352944009067ffffffffffffffff66ffffffffffffff6405d21dba0192615032565b60ff837fea3e1b1b000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b8560ff847f60507aea000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b505f9450505050565b506155948261477d565b67ffffffffffffffff8085601101541691161115614f6e565b60ff86917f06cdc697000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b73ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000163014806156e0575b15615648577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a081526156da60c082614341565b51902090565b507f0000000000000000000000000000000000000000000000000000000000000000461461561f565b60ff811690601f82116157385760405191615725604084614341565b6020808452838101919036833783525290565b7fb3512b0c000000000000000000000000000000000000000000000000000000005f5260045ffd5b6040519092820190602081015b82841061577b575050505090565b9091929382526034848237603460548320940192919061576d565b90604183036157c0576157b99250602081013591604082359201355f1a906159b0565b9192909190565b50505f9160029190565b600481101561587557806157dc575050565b6001810361580c577ff645eedf000000000000000000000000000000000000000000000000000000005f5260045ffd5b6002810361584057507ffce698f7000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60031461584a5750565b7fd78bce0c000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd5b90604083016158d7606073ffffffffffffffffffffffffffffffffffffffff83511695019465ffffffffffff86511690615a3f565b6159aa576158ee65ffffffffffff85511630615a3f565b1561598257602060ff67ffffffffffffffff65ffffffffffff73ffffffffffffffffffffffffffffffffffffffff7f2bd55b59f03321c1e2e1ec4160e1763e2fc0503672b258b616f798e1687ad5d095828a5116828251165f52601d875261595b60405f209182546144fe565b905561596c838b5116601e546144fe565b601e5551169751169460405195865216941692a4565b7fe36dafc4000000000000000000000000000000000000000000000000000000005f5260045ffd5b50505050565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411615a34579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa156149b1575f5173ffffffffffffffffffffffffffffffffffffffff811615615a2a57905f905f90565b505f906001905f90565b5050505f9160039190565b620340b65a10615acf5760445f9160209373ffffffffffffffffffffffffffffffffffffffff604051927fa9059cbb0000000000000000000000000000000000000000000000000000000084521660048301526024820152827f000000000000000000000000000000000000000000000000000000000000000062030d40f160015f5114601f3d11163d15171690565b7f5dd42bb6000000000000000000000000000000000000000000000000000000005f5260045ffd",
}

// Vault is an auto generated Go binding around an Ethereum contract.
type Vault struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Vault) GetABI() abi.ABI {
	return c.abi
}

// NewVault creates a new instance of Vault.
func NewVault() *Vault {
	parsed, err := VaultMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Vault{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Vault) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,uint32[3],uint32,address[],uint8,uint64,uint64,address,address[],uint32) config, address dollar) returns()
func (vault *Vault) PackConstructor(config Config, dollar common.Address) []byte {
	enc, err := vault.abi.Pack("", config, dollar)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function admin() view returns(address)
func (vault *Vault) PackAdmin() []byte {
	enc, err := vault.abi.Pack("admin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function admin() view returns(address)
func (vault *Vault) TryPackAdmin() ([]byte, error) {
	return vault.abi.Pack("admin")
}

// UnpackAdmin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf851a440.
//
// Solidity: function admin() view returns(address)
func (vault *Vault) UnpackAdmin(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("admin", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (vault *Vault) PackAllowance() []byte {
	enc, err := vault.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (vault *Vault) TryPackAllowance() ([]byte, error) {
	return vault.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns((uint64,uint64,uint64,uint64,uint64[3]) left)
func (vault *Vault) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := vault.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackAuthorizationNonce is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9bdd961c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationNonce((address,uint256,uint32,bytes32) order) pure returns(bytes32)
func (vault *Vault) PackAuthorizationNonce(order IVaultDeposit) []byte {
	enc, err := vault.abi.Pack("authorizationNonce", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationNonce is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9bdd961c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationNonce((address,uint256,uint32,bytes32) order) pure returns(bytes32)
func (vault *Vault) TryPackAuthorizationNonce(order IVaultDeposit) ([]byte, error) {
	return vault.abi.Pack("authorizationNonce", order)
}

// UnpackAuthorizationNonce is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9bdd961c.
//
// Solidity: function authorizationNonce((address,uint256,uint32,bytes32) order) pure returns(bytes32)
func (vault *Vault) UnpackAuthorizationNonce(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("authorizationNonce", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAuthorizationUsed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x162ce8bc.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (vault *Vault) PackAuthorizationUsed(owner common.Address, ref [32]byte) []byte {
	enc, err := vault.abi.Pack("authorizationUsed", owner, ref)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationUsed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x162ce8bc.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (vault *Vault) TryPackAuthorizationUsed(owner common.Address, ref [32]byte) ([]byte, error) {
	return vault.abi.Pack("authorizationUsed", owner, ref)
}

// UnpackAuthorizationUsed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x162ce8bc.
//
// Solidity: function authorizationUsed(address owner, bytes32 ref) view returns(bool)
func (vault *Vault) UnpackAuthorizationUsed(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("authorizationUsed", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function backing() view returns(uint256)
func (vault *Vault) PackBacking() []byte {
	enc, err := vault.abi.Pack("backing")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function backing() view returns(uint256)
func (vault *Vault) TryPackBacking() ([]byte, error) {
	return vault.abi.Pack("backing")
}

// UnpackBacking is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc9503fe2.
//
// Solidity: function backing() view returns(uint256)
func (vault *Vault) UnpackBacking(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("backing", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancel(bytes32 id) returns()
func (vault *Vault) PackCancel(id [32]byte) []byte {
	enc, err := vault.abi.Pack("cancel", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancel(bytes32 id) returns()
func (vault *Vault) TryPackCancel(id [32]byte) ([]byte, error) {
	return vault.abi.Pack("cancel", id)
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := vault.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return vault.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x643fabca.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointSize() view returns(uint32)
func (vault *Vault) PackCheckpointSize() []byte {
	enc, err := vault.abi.Pack("checkpointSize")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x643fabca.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointSize() view returns(uint32)
func (vault *Vault) TryPackCheckpointSize() ([]byte, error) {
	return vault.abi.Pack("checkpointSize")
}

// UnpackCheckpointSize is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x643fabca.
//
// Solidity: function checkpointSize() view returns(uint32)
func (vault *Vault) UnpackCheckpointSize(data []byte) (uint32, error) {
	out, err := vault.abi.Unpack("checkpointSize", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (vault *Vault) PackCursors() []byte {
	enc, err := vault.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (vault *Vault) TryPackCursors() ([]byte, error) {
	return vault.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint64,uint128,bytes32)[3])
func (vault *Vault) UnpackCursors(data []byte) ([3]IInboxCursor, error) {
	out, err := vault.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]IInboxCursor), err
	}
	out0 := *abi.ConvertType(out[0], new([3]IInboxCursor)).(*[3]IInboxCursor)
	return out0, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := vault.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return vault.abi.Pack("deliver", attestations, runs)
}

// PackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) PackDeposit(order IVaultDeposit) []byte {
	enc, err := vault.abi.Pack("deposit", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) TryPackDeposit(order IVaultDeposit) ([]byte, error) {
	return vault.abi.Pack("deposit", order)
}

// PackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xec2cb2ee.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositFor(address owner, (address,uint256,uint32,bytes32) order, uint256 validBefore, uint8 v, bytes32 r, bytes32 s) payable returns()
func (vault *Vault) PackDepositFor(owner common.Address, order IVaultDeposit, validBefore *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := vault.abi.Pack("depositFor", owner, order, validBefore, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xec2cb2ee.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositFor(address owner, (address,uint256,uint32,bytes32) order, uint256 validBefore, uint8 v, bytes32 r, bytes32 s) payable returns()
func (vault *Vault) TryPackDepositFor(owner common.Address, order IVaultDeposit, validBefore *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return vault.abi.Pack("depositFor", owner, order, validBefore, v, r, s)
}

// PackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4076e070.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders) payable returns()
func (vault *Vault) PackDepositMany(orders []IVaultDeposit) []byte {
	enc, err := vault.abi.Pack("depositMany", orders)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4076e070.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders) payable returns()
func (vault *Vault) TryPackDepositMany(orders []IVaultDeposit) ([]byte, error) {
	return vault.abi.Pack("depositMany", orders)
}

// PackDepths is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf5f1543.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depths() view returns(uint32[3])
func (vault *Vault) PackDepths() []byte {
	enc, err := vault.abi.Pack("depths")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepths is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf5f1543.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depths() view returns(uint32[3])
func (vault *Vault) TryPackDepths() ([]byte, error) {
	return vault.abi.Pack("depths")
}

// UnpackDepths is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbf5f1543.
//
// Solidity: function depths() view returns(uint32[3])
func (vault *Vault) UnpackDepths(data []byte) ([3]uint32, error) {
	out, err := vault.abi.Unpack("depths", data)
	if err != nil {
		return *new([3]uint32), err
	}
	out0 := *abi.ConvertType(out[0], new([3]uint32)).(*[3]uint32)
	return out0, nil
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) PackEpoch() []byte {
	enc, err := vault.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) TryPackEpoch() ([]byte, error) {
	return vault.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) UnpackEpoch(data []byte) (uint64, error) {
	out, err := vault.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFee is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xddca3f43.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function fee() view returns(uint128)
func (vault *Vault) PackFee() []byte {
	enc, err := vault.abi.Pack("fee")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFee is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xddca3f43.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function fee() view returns(uint128)
func (vault *Vault) TryPackFee() ([]byte, error) {
	return vault.abi.Pack("fee")
}

// UnpackFee is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xddca3f43.
//
// Solidity: function fee() view returns(uint128)
func (vault *Vault) UnpackFee(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("fee", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackIsConsumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a2bf4c6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) PackIsConsumed(lane uint8, number uint64) []byte {
	enc, err := vault.abi.Pack("isConsumed", lane, number)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsConsumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a2bf4c6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) TryPackIsConsumed(lane uint8, number uint64) ([]byte, error) {
	return vault.abi.Pack("isConsumed", lane, number)
}

// UnpackIsConsumed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5a2bf4c6.
//
// Solidity: function isConsumed(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) UnpackIsConsumed(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("isConsumed", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (vault *Vault) PackIsMonitor(arg0 common.Address) []byte {
	enc, err := vault.abi.Pack("isMonitor", arg0)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (vault *Vault) TryPackIsMonitor(arg0 common.Address) ([]byte, error) {
	return vault.abi.Pack("isMonitor", arg0)
}

// UnpackIsMonitor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x562aa201.
//
// Solidity: function isMonitor(address ) view returns(bool)
func (vault *Vault) UnpackIsMonitor(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("isMonitor", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsVoid is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8fa4257.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) PackIsVoid(lane uint8, number uint64) []byte {
	enc, err := vault.abi.Pack("isVoid", lane, number)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsVoid is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8fa4257.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) TryPackIsVoid(lane uint8, number uint64) ([]byte, error) {
	return vault.abi.Pack("isVoid", lane, number)
}

// UnpackIsVoid is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf8fa4257.
//
// Solidity: function isVoid(uint8 lane, uint64 number) view returns(bool)
func (vault *Vault) UnpackIsVoid(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("isVoid", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf4287aba.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps(uint64 dailyCap, uint64 burstCap) returns()
func (vault *Vault) PackLowerCaps(dailyCap uint64, burstCap uint64) []byte {
	enc, err := vault.abi.Pack("lowerCaps", dailyCap, burstCap)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf4287aba.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps(uint64 dailyCap, uint64 burstCap) returns()
func (vault *Vault) TryPackLowerCaps(dailyCap uint64, burstCap uint64) ([]byte, error) {
	return vault.abi.Pack("lowerCaps", dailyCap, burstCap)
}

// PackMinimum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d6804d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function minimum() view returns(uint48)
func (vault *Vault) PackMinimum() []byte {
	enc, err := vault.abi.Pack("minimum")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMinimum is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52d6804d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function minimum() view returns(uint48)
func (vault *Vault) TryPackMinimum() ([]byte, error) {
	return vault.abi.Pack("minimum")
}

// UnpackMinimum is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x52d6804d.
//
// Solidity: function minimum() view returns(uint48)
func (vault *Vault) UnpackMinimum(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("minimum", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (vault *Vault) PackOutbox() []byte {
	enc, err := vault.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (vault *Vault) TryPackOutbox() ([]byte, error) {
	return vault.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,bytes32)[3])
func (vault *Vault) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := vault.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owed(address creditor) view returns(uint256)
func (vault *Vault) PackOwed(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("owed", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owed(address creditor) view returns(uint256)
func (vault *Vault) TryPackOwed(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("owed", creditor)
}

// UnpackOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdf18e047.
//
// Solidity: function owed(address creditor) view returns(uint256)
func (vault *Vault) UnpackOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("owed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (vault *Vault) PackPause() []byte {
	enc, err := vault.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (vault *Vault) TryPackPause() ([]byte, error) {
	return vault.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) PackPaused() []byte {
	enc, err := vault.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) TryPackPaused() ([]byte, error) {
	return vault.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) UnpackPaused(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) PackPayDebt(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("payDebt", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) TryPackPayDebt(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("payDebt", creditor)
}

// PackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (vault *Vault) PackReadyAt(id [32]byte) []byte {
	enc, err := vault.abi.Pack("readyAt", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (vault *Vault) TryPackReadyAt(id [32]byte) ([]byte, error) {
	return vault.abi.Pack("readyAt", id)
}

// UnpackReadyAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbea20801.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (vault *Vault) UnpackReadyAt(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("readyAt", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) PackRemote() []byte {
	enc, err := vault.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) TryPackRemote() ([]byte, error) {
	return vault.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) UnpackRemote(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) PackRemoteChainId() []byte {
	enc, err := vault.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) TryPackRemoteChainId() ([]byte, error) {
	return vault.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) PackRemoteToken() []byte {
	enc, err := vault.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) TryPackRemoteToken() ([]byte, error) {
	return vault.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfa1be049.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) PackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) []byte {
	enc, err := vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfa1be049.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) TryPackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) ([]byte, error) {
	return vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x046f7da2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume() returns()
func (vault *Vault) PackResume() []byte {
	enc, err := vault.abi.Pack("resume")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x046f7da2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume() returns()
func (vault *Vault) TryPackResume() ([]byte, error) {
	return vault.abi.Pack("resume")
}

// PackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb26e34d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (vault *Vault) PackSchedule(call []byte) []byte {
	enc, err := vault.abi.Pack("schedule", call)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb26e34d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (vault *Vault) TryPackSchedule(call []byte) ([]byte, error) {
	return vault.abi.Pack("schedule", call)
}

// UnpackSchedule is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdb26e34d.
//
// Solidity: function schedule(bytes call) returns(bytes32 id)
func (vault *Vault) UnpackSchedule(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("schedule", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x704b6c02.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setAdmin(address newAdmin) returns()
func (vault *Vault) PackSetAdmin(newAdmin common.Address) []byte {
	enc, err := vault.abi.Pack("setAdmin", newAdmin)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x704b6c02.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setAdmin(address newAdmin) returns()
func (vault *Vault) TryPackSetAdmin(newAdmin common.Address) ([]byte, error) {
	return vault.abi.Pack("setAdmin", newAdmin)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7ff0529.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps(uint64 dailyCap, uint64 burstCap) returns()
func (vault *Vault) PackSetCaps(dailyCap uint64, burstCap uint64) []byte {
	enc, err := vault.abi.Pack("setCaps", dailyCap, burstCap)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7ff0529.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps(uint64 dailyCap, uint64 burstCap) returns()
func (vault *Vault) TryPackSetCaps(dailyCap uint64, burstCap uint64) ([]byte, error) {
	return vault.abi.Pack("setCaps", dailyCap, burstCap)
}

// PackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (vault *Vault) PackSetMonitor(monitor common.Address, allowed bool) []byte {
	enc, err := vault.abi.Pack("setMonitor", monitor, allowed)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (vault *Vault) TryPackSetMonitor(monitor common.Address, allowed bool) ([]byte, error) {
	return vault.abi.Pack("setMonitor", monitor, allowed)
}

// PackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (vault *Vault) PackSetSigners(newSigners []common.Address, newThreshold uint8) []byte {
	enc, err := vault.abi.Pack("setSigners", newSigners, newThreshold)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (vault *Vault) TryPackSetSigners(newSigners []common.Address, newThreshold uint8) ([]byte, error) {
	return vault.abi.Pack("setSigners", newSigners, newThreshold)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd36d2a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms(uint48 newMinimum, uint128 newFee) returns()
func (vault *Vault) PackSetTerms(newMinimum *big.Int, newFee *big.Int) []byte {
	enc, err := vault.abi.Pack("setTerms", newMinimum, newFee)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd36d2a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms(uint48 newMinimum, uint128 newFee) returns()
func (vault *Vault) TryPackSetTerms(newMinimum *big.Int, newFee *big.Int) ([]byte, error) {
	return vault.abi.Pack("setTerms", newMinimum, newFee)
}

// PackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function signers() view returns(address[])
func (vault *Vault) PackSigners() []byte {
	enc, err := vault.abi.Pack("signers")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function signers() view returns(address[])
func (vault *Vault) TryPackSigners() ([]byte, error) {
	return vault.abi.Pack("signers")
}

// UnpackSigners is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x46f0975a.
//
// Solidity: function signers() view returns(address[])
func (vault *Vault) UnpackSigners(data []byte) ([]common.Address, error) {
	out, err := vault.abi.Unpack("signers", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (vault *Vault) PackStatus() []byte {
	enc, err := vault.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (vault *Vault) TryPackStatus() ([]byte, error) {
	return vault.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((bool,uint64,uint8,address[],(uint64,uint128,bytes32)[3],(uint64,uint64,uint128,bytes32)[3],(uint64,uint64,uint64,uint64,uint64[3])))
func (vault *Vault) UnpackStatus(data []byte) (EndpointStatus, error) {
	out, err := vault.abi.Unpack("status", data)
	if err != nil {
		return *new(EndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(EndpointStatus)).(*EndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) PackSweepFees() []byte {
	enc, err := vault.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) TryPackSweepFees() ([]byte, error) {
	return vault.abi.Pack("sweepFees")
}

// PackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function threshold() view returns(uint8)
func (vault *Vault) PackThreshold() []byte {
	enc, err := vault.abi.Pack("threshold")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function threshold() view returns(uint8)
func (vault *Vault) TryPackThreshold() ([]byte, error) {
	return vault.abi.Pack("threshold")
}

// UnpackThreshold is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x42cde4e8.
//
// Solidity: function threshold() view returns(uint8)
func (vault *Vault) UnpackThreshold(data []byte) (uint8, error) {
	out, err := vault.abi.Unpack("threshold", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function timelock() view returns(uint32)
func (vault *Vault) PackTimelock() []byte {
	enc, err := vault.abi.Pack("timelock")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function timelock() view returns(uint32)
func (vault *Vault) TryPackTimelock() ([]byte, error) {
	return vault.abi.Pack("timelock")
}

// UnpackTimelock is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd33219b4.
//
// Solidity: function timelock() view returns(uint32)
func (vault *Vault) UnpackTimelock(data []byte) (uint32, error) {
	out, err := vault.abi.Unpack("timelock", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (vault *Vault) PackToken() []byte {
	enc, err := vault.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (vault *Vault) TryPackToken() ([]byte, error) {
	return vault.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (vault *Vault) UnpackToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) PackTotalOwed() []byte {
	enc, err := vault.abi.Pack("totalOwed")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) TryPackTotalOwed() ([]byte, error) {
	return vault.abi.Pack("totalOwed")
}

// UnpackTotalOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe7fa9f7d.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) UnpackTotalOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("totalOwed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// VaultAdminSet represents a AdminSet event raised by the Vault contract.
type VaultAdminSet struct {
	Admin common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultAdminSetEventName = "AdminSet"

// ContractEventName returns the user-defined event name.
func (VaultAdminSet) ContractEventName() string {
	return VaultAdminSetEventName
}

// UnpackAdminSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminSet(address indexed admin)
func (vault *Vault) UnpackAdminSetEvent(log *types.Log) (*VaultAdminSet, error) {
	event := "AdminSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultAdminSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultCancelled represents a Cancelled event raised by the Vault contract.
type VaultCancelled struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultCancelledEventName = "Cancelled"

// ContractEventName returns the user-defined event name.
func (VaultCancelled) ContractEventName() string {
	return VaultCancelledEventName
}

// UnpackCancelledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Cancelled(bytes32 indexed id)
func (vault *Vault) UnpackCancelledEvent(log *types.Log) (*VaultCancelled, error) {
	event := "Cancelled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCancelled)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultCapsSet represents a CapsSet event raised by the Vault contract.
type VaultCapsSet struct {
	DailyCap uint64
	BurstCap uint64
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (VaultCapsSet) ContractEventName() string {
	return VaultCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet(uint64 dailyCap, uint64 burstCap)
func (vault *Vault) UnpackCapsSetEvent(log *types.Log) (*VaultCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCapsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtPaid represents a DebtPaid event raised by the Vault contract.
type VaultDebtPaid struct {
	Creditor common.Address
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultDebtPaidEventName = "DebtPaid"

// ContractEventName returns the user-defined event name.
func (VaultDebtPaid) ContractEventName() string {
	return VaultDebtPaidEventName
}

// UnpackDebtPaidEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtPaid(address indexed creditor, uint256 amount)
func (vault *Vault) UnpackDebtPaidEvent(log *types.Log) (*VaultDebtPaid, error) {
	event := "DebtPaid"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtPaid)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtVoided represents a DebtVoided event raised by the Vault contract.
type VaultDebtVoided struct {
	Creditor common.Address
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultDebtVoidedEventName = "DebtVoided"

// ContractEventName returns the user-defined event name.
func (VaultDebtVoided) ContractEventName() string {
	return VaultDebtVoidedEventName
}

// UnpackDebtVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtVoided(address indexed creditor, uint256 amount)
func (vault *Vault) UnpackDebtVoidedEvent(log *types.Log) (*VaultDebtVoided, error) {
	event := "DebtVoided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDelivered represents a Delivered event raised by the Vault contract.
type VaultDelivered struct {
	Lane    uint8
	Count   uint64
	Hash    [32]byte
	Entries []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const VaultDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (VaultDelivered) ContractEventName() string {
	return VaultDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 count, bytes32 hash, bytes entries)
func (vault *Vault) UnpackDeliveredEvent(log *types.Log) (*VaultDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDelivered)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultEIP712DomainChanged represents a EIP712DomainChanged event raised by the Vault contract.
type VaultEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (VaultEIP712DomainChanged) ContractEventName() string {
	return VaultEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (vault *Vault) UnpackEIP712DomainChangedEvent(log *types.Log) (*VaultEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultExecuted represents a Executed event raised by the Vault contract.
type VaultExecuted struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultExecutedEventName = "Executed"

// ContractEventName returns the user-defined event name.
func (VaultExecuted) ContractEventName() string {
	return VaultExecutedEventName
}

// UnpackExecutedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Executed(bytes32 indexed id)
func (vault *Vault) UnpackExecutedEvent(log *types.Log) (*VaultExecuted, error) {
	event := "Executed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultExecuted)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultMonitorSet represents a MonitorSet event raised by the Vault contract.
type VaultMonitorSet struct {
	Monitor common.Address
	Allowed bool
	Raw     *types.Log // Blockchain specific contextual infos
}

const VaultMonitorSetEventName = "MonitorSet"

// ContractEventName returns the user-defined event name.
func (VaultMonitorSet) ContractEventName() string {
	return VaultMonitorSetEventName
}

// UnpackMonitorSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MonitorSet(address indexed monitor, bool allowed)
func (vault *Vault) UnpackMonitorSetEvent(log *types.Log) (*VaultMonitorSet, error) {
	event := "MonitorSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultMonitorSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultParked represents a Parked event raised by the Vault contract.
type VaultParked struct {
	Lane     uint8
	Number   uint64
	Creditor common.Address
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultParkedEventName = "Parked"

// ContractEventName returns the user-defined event name.
func (VaultParked) ContractEventName() string {
	return VaultParkedEventName
}

// UnpackParkedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Parked(uint8 indexed lane, uint64 indexed number, address indexed creditor, uint256 amount)
func (vault *Vault) UnpackParkedEvent(log *types.Log) (*VaultParked, error) {
	event := "Parked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultParked)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultPaused represents a Paused event raised by the Vault contract.
type VaultPaused struct {
	By  common.Address
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (VaultPaused) ContractEventName() string {
	return VaultPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by)
func (vault *Vault) UnpackPausedEvent(log *types.Log) (*VaultPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultPaused)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultQueued represents a Queued event raised by the Vault contract.
type VaultQueued struct {
	Lane      uint8
	Sender    common.Address
	Number    uint64
	Kind      uint8
	Recipient common.Address
	Amount    *big.Int
	Detail    *big.Int
	Previous  [32]byte
	Ref       [32]byte
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (VaultQueued) ContractEventName() string {
	return VaultQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, address indexed sender, uint64 number, uint8 kind, address recipient, uint48 amount, uint40 detail, bytes32 previous, bytes32 ref)
func (vault *Vault) UnpackQueuedEvent(log *types.Log) (*VaultQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultQueued)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultRepaired represents a Repaired event raised by the Vault contract.
type VaultRepaired struct {
	Epoch uint64
	Plan  IInboxRepair
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (VaultRepaired) ContractEventName() string {
	return VaultRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,bytes32[3],(uint64,uint128,bytes32)[3],(uint8,uint64,uint256)[]) plan)
func (vault *Vault) UnpackRepairedEvent(log *types.Log) (*VaultRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultRepaired)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultResumed represents a Resumed event raised by the Vault contract.
type VaultResumed struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (VaultResumed) ContractEventName() string {
	return VaultResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed()
func (vault *Vault) UnpackResumedEvent(log *types.Log) (*VaultResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultResumed)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultScheduled represents a Scheduled event raised by the Vault contract.
type VaultScheduled struct {
	Id      [32]byte
	ReadyAt *big.Int
	Call    []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const VaultScheduledEventName = "Scheduled"

// ContractEventName returns the user-defined event name.
func (VaultScheduled) ContractEventName() string {
	return VaultScheduledEventName
}

// UnpackScheduledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Scheduled(bytes32 indexed id, uint256 readyAt, bytes call)
func (vault *Vault) UnpackScheduledEvent(log *types.Log) (*VaultScheduled, error) {
	event := "Scheduled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultScheduled)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultSignersSet represents a SignersSet event raised by the Vault contract.
type VaultSignersSet struct {
	Signers   []common.Address
	Threshold uint8
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultSignersSetEventName = "SignersSet"

// ContractEventName returns the user-defined event name.
func (VaultSignersSet) ContractEventName() string {
	return VaultSignersSetEventName
}

// UnpackSignersSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event SignersSet(address[] signers, uint8 threshold)
func (vault *Vault) UnpackSignersSetEvent(log *types.Log) (*VaultSignersSet, error) {
	event := "SignersSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultSignersSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultTermsSet represents a TermsSet event raised by the Vault contract.
type VaultTermsSet struct {
	Minimum *big.Int
	Fee     *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const VaultTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (VaultTermsSet) ContractEventName() string {
	return VaultTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet(uint48 minimum, uint128 fee)
func (vault *Vault) UnpackTermsSetEvent(log *types.Log) (*VaultTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultTermsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultVoided represents a Voided event raised by the Vault contract.
type VaultVoided struct {
	Lane   uint8
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const VaultVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (VaultVoided) ContractEventName() string {
	return VaultVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed number)
func (vault *Vault) UnpackVoidedEvent(log *types.Log) (*VaultVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (vault *Vault) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], vault.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return vault.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["AuthorizationUsed"].ID.Bytes()[:4]) {
		return vault.UnpackAuthorizationUsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadDepths"].ID.Bytes()[:4]) {
		return vault.UnpackBadDepthsError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return vault.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return vault.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadThreshold"].ID.Bytes()[:4]) {
		return vault.UnpackBadThresholdError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return vault.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return vault.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return vault.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return vault.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return vault.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return vault.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return vault.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return vault.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return vault.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return vault.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LifetimeTooShort"].ID.Bytes()[:4]) {
		return vault.UnpackLifetimeTooShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MalformedSignatures"].ID.Bytes()[:4]) {
		return vault.UnpackMalformedSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return vault.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return vault.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotASigner"].ID.Bytes()[:4]) {
		return vault.UnpackNotASignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return vault.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return vault.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return vault.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotReady"].ID.Bytes()[:4]) {
		return vault.UnpackNotReadyError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotScheduled"].ID.Bytes()[:4]) {
		return vault.UnpackNotScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return vault.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingOwed"].ID.Bytes()[:4]) {
		return vault.UnpackNothingOwedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return vault.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["RunPastCheckpoint"].ID.Bytes()[:4]) {
		return vault.UnpackRunPastCheckpointError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return vault.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeERC20FailedOperation"].ID.Bytes()[:4]) {
		return vault.UnpackSafeERC20FailedOperationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ScheduleLapsed"].ID.Bytes()[:4]) {
		return vault.UnpackScheduleLapsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SignersNotAscending"].ID.Bytes()[:4]) {
		return vault.UnpackSignersNotAscendingError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return vault.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return vault.UnpackStringTooLongError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooFewSignatures"].ID.Bytes()[:4]) {
		return vault.UnpackTooFewSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleBacking"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleBackingError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleGas"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleGasError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["VaultCannotPay"].ID.Bytes()[:4]) {
		return vault.UnpackVaultCannotPayError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongAmountReceived"].ID.Bytes()[:4]) {
		return vault.UnpackWrongAmountReceivedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return vault.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroAddress"].ID.Bytes()[:4]) {
		return vault.UnpackZeroAddressError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return vault.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroTimelock"].ID.Bytes()[:4]) {
		return vault.UnpackZeroTimelockError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// VaultAmountOutOfRange represents a AmountOutOfRange error raised by the Vault contract.
type VaultAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func VaultAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (vault *Vault) UnpackAmountOutOfRangeError(raw []byte) (*VaultAmountOutOfRange, error) {
	out := new(VaultAmountOutOfRange)
	if err := vault.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultAuthorizationUsed represents a AuthorizationUsed error raised by the Vault contract.
type VaultAuthorizationUsed struct {
	Owner common.Address
	Ref   [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AuthorizationUsed(address owner, bytes32 ref)
func VaultAuthorizationUsedErrorID() common.Hash {
	return common.HexToHash("0x98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a5")
}

// UnpackAuthorizationUsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AuthorizationUsed(address owner, bytes32 ref)
func (vault *Vault) UnpackAuthorizationUsedError(raw []byte) (*VaultAuthorizationUsed, error) {
	out := new(VaultAuthorizationUsed)
	if err := vault.abi.UnpackIntoInterface(out, "AuthorizationUsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadDepths represents a BadDepths error raised by the Vault contract.
type VaultBadDepths struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadDepths()
func VaultBadDepthsErrorID() common.Hash {
	return common.HexToHash("0x81150ab7a4438ed50d6a5c3d9c35a2a7b0e1e080da4b79ebd8813d23d4cf4553")
}

// UnpackBadDepthsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadDepths()
func (vault *Vault) UnpackBadDepthsError(raw []byte) (*VaultBadDepths, error) {
	out := new(VaultBadDepths)
	if err := vault.abi.UnpackIntoInterface(out, "BadDepths", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRecipient represents a BadRecipient error raised by the Vault contract.
type VaultBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func VaultBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (vault *Vault) UnpackBadRecipientError(raw []byte) (*VaultBadRecipient, error) {
	out := new(VaultBadRecipient)
	if err := vault.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRoute represents a BadRoute error raised by the Vault contract.
type VaultBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func VaultBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (vault *Vault) UnpackBadRouteError(raw []byte) (*VaultBadRoute, error) {
	out := new(VaultBadRoute)
	if err := vault.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadThreshold represents a BadThreshold error raised by the Vault contract.
type VaultBadThreshold struct {
	Threshold *big.Int
	Signers   *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func VaultBadThresholdErrorID() common.Hash {
	return common.HexToHash("0xb8f1f4dfbff2a4f608cc635a071f50b3cc3109a9eba0d5550608469ccde08e87")
}

// UnpackBadThresholdError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func (vault *Vault) UnpackBadThresholdError(raw []byte) (*VaultBadThreshold, error) {
	out := new(VaultBadThreshold)
	if err := vault.abi.UnpackIntoInterface(out, "BadThreshold", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgeNotPaused represents a BridgeNotPaused error raised by the Vault contract.
type VaultBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func VaultBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (vault *Vault) UnpackBridgeNotPausedError(raw []byte) (*VaultBridgeNotPaused, error) {
	out := new(VaultBridgeNotPaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgePaused represents a BridgePaused error raised by the Vault contract.
type VaultBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func VaultBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (vault *Vault) UnpackBridgePausedError(raw []byte) (*VaultBridgePaused, error) {
	out := new(VaultBridgePaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultCapTooLow represents a CapTooLow error raised by the Vault contract.
type VaultCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func VaultCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (vault *Vault) UnpackCapTooLowError(raw []byte) (*VaultCapTooLow, error) {
	out := new(VaultCapTooLow)
	if err := vault.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the Vault contract.
type VaultECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func VaultECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (vault *Vault) UnpackECDSAInvalidSignatureError(raw []byte) (*VaultECDSAInvalidSignature, error) {
	out := new(VaultECDSAInvalidSignature)
	if err := vault.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the Vault contract.
type VaultECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func VaultECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (vault *Vault) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*VaultECDSAInvalidSignatureLength, error) {
	out := new(VaultECDSAInvalidSignatureLength)
	if err := vault.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the Vault contract.
type VaultECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func VaultECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (vault *Vault) UnpackECDSAInvalidSignatureSError(raw []byte) (*VaultECDSAInvalidSignatureS, error) {
	out := new(VaultECDSAInvalidSignatureS)
	if err := vault.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Vault contract.
type VaultEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func VaultEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (vault *Vault) UnpackEntryDoesNotFitLaneError(raw []byte) (*VaultEntryDoesNotFitLane, error) {
	out := new(VaultEntryDoesNotFitLane)
	if err := vault.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultFailedCall represents a FailedCall error raised by the Vault contract.
type VaultFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func VaultFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (vault *Vault) UnpackFailedCallError(raw []byte) (*VaultFailedCall, error) {
	out := new(VaultFailedCall)
	if err := vault.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultHashMismatch represents a HashMismatch error raised by the Vault contract.
type VaultHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func VaultHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (vault *Vault) UnpackHashMismatchError(raw []byte) (*VaultHashMismatch, error) {
	out := new(VaultHashMismatch)
	if err := vault.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultInsufficientBalance represents a InsufficientBalance error raised by the Vault contract.
type VaultInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func VaultInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (vault *Vault) UnpackInsufficientBalanceError(raw []byte) (*VaultInsufficientBalance, error) {
	out := new(VaultInsufficientBalance)
	if err := vault.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultInvalidShortString represents a InvalidShortString error raised by the Vault contract.
type VaultInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func VaultInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (vault *Vault) UnpackInvalidShortStringError(raw []byte) (*VaultInvalidShortString, error) {
	out := new(VaultInvalidShortString)
	if err := vault.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLaneLeftShort represents a LaneLeftShort error raised by the Vault contract.
type VaultLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func VaultLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (vault *Vault) UnpackLaneLeftShortError(raw []byte) (*VaultLaneLeftShort, error) {
	out := new(VaultLaneLeftShort)
	if err := vault.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLifetimeTooShort represents a LifetimeTooShort error raised by the Vault contract.
type VaultLifetimeTooShort struct {
	Lifetime uint32
	Minimum  uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func VaultLifetimeTooShortErrorID() common.Hash {
	return common.HexToHash("0x85884ce318447586d0da0c5380f758f190af69d3b2f02280c36a3f76990a9578")
}

// UnpackLifetimeTooShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func (vault *Vault) UnpackLifetimeTooShortError(raw []byte) (*VaultLifetimeTooShort, error) {
	out := new(VaultLifetimeTooShort)
	if err := vault.abi.UnpackIntoInterface(out, "LifetimeTooShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMalformedEntries represents a MalformedEntries error raised by the Vault contract.
type VaultMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func VaultMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (vault *Vault) UnpackMalformedEntriesError(raw []byte) (*VaultMalformedEntries, error) {
	out := new(VaultMalformedEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMalformedSignatures represents a MalformedSignatures error raised by the Vault contract.
type VaultMalformedSignatures struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedSignatures(uint256 length)
func VaultMalformedSignaturesErrorID() common.Hash {
	return common.HexToHash("0x2208c6294dd86c318abc5df0632aed3e704d538d181fa8e0c4f290acb2ea872d")
}

// UnpackMalformedSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedSignatures(uint256 length)
func (vault *Vault) UnpackMalformedSignaturesError(raw []byte) (*VaultMalformedSignatures, error) {
	out := new(VaultMalformedSignatures)
	if err := vault.abi.UnpackIntoInterface(out, "MalformedSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMissingEntries represents a MissingEntries error raised by the Vault contract.
type VaultMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func VaultMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (vault *Vault) UnpackMissingEntriesError(raw []byte) (*VaultMissingEntries, error) {
	out := new(VaultMissingEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoAttestation represents a NoAttestation error raised by the Vault contract.
type VaultNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func VaultNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (vault *Vault) UnpackNoAttestationError(raw []byte) (*VaultNoAttestation, error) {
	out := new(VaultNoAttestation)
	if err := vault.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoTransfers represents a NoTransfers error raised by the Vault contract.
type VaultNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func VaultNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (vault *Vault) UnpackNoTransfersError(raw []byte) (*VaultNoTransfers, error) {
	out := new(VaultNoTransfers)
	if err := vault.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotASigner represents a NotASigner error raised by the Vault contract.
type VaultNotASigner struct {
	Recovered common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASigner(address recovered)
func VaultNotASignerErrorID() common.Hash {
	return common.HexToHash("0xa0296092d31483952e1e1b5b5d99b5b142144d707496ac7219fdeb36b1c058f5")
}

// UnpackNotASignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASigner(address recovered)
func (vault *Vault) UnpackNotASignerError(raw []byte) (*VaultNotASigner, error) {
	out := new(VaultNotASigner)
	if err := vault.abi.UnpackIntoInterface(out, "NotASigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotAdmin represents a NotAdmin error raised by the Vault contract.
type VaultNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func VaultNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (vault *Vault) UnpackNotAdminError(raw []byte) (*VaultNotAdmin, error) {
	out := new(VaultNotAdmin)
	if err := vault.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotLower represents a NotLower error raised by the Vault contract.
type VaultNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func VaultNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (vault *Vault) UnpackNotLowerError(raw []byte) (*VaultNotLower, error) {
	out := new(VaultNotLower)
	if err := vault.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotMonitor represents a NotMonitor error raised by the Vault contract.
type VaultNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func VaultNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (vault *Vault) UnpackNotMonitorError(raw []byte) (*VaultNotMonitor, error) {
	out := new(VaultNotMonitor)
	if err := vault.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotReady represents a NotReady error raised by the Vault contract.
type VaultNotReady struct {
	ReadyAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotReady(uint256 readyAt)
func VaultNotReadyErrorID() common.Hash {
	return common.HexToHash("0x5a99752647584ead558edddd1f1addfad4f0de89e1c388850fa33af4e893b9cc")
}

// UnpackNotReadyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotReady(uint256 readyAt)
func (vault *Vault) UnpackNotReadyError(raw []byte) (*VaultNotReady, error) {
	out := new(VaultNotReady)
	if err := vault.abi.UnpackIntoInterface(out, "NotReady", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotScheduled represents a NotScheduled error raised by the Vault contract.
type VaultNotScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotScheduled(bytes32 id)
func VaultNotScheduledErrorID() common.Hash {
	return common.HexToHash("0xa24e530a45ad482ead18863ba352c1e5f64205628c79ff9671a42e9031ef0b5d")
}

// UnpackNotScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotScheduled(bytes32 id)
func (vault *Vault) UnpackNotScheduledError(raw []byte) (*VaultNotScheduled, error) {
	out := new(VaultNotScheduled)
	if err := vault.abi.UnpackIntoInterface(out, "NotScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingDelivered represents a NothingDelivered error raised by the Vault contract.
type VaultNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func VaultNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (vault *Vault) UnpackNothingDeliveredError(raw []byte) (*VaultNothingDelivered, error) {
	out := new(VaultNothingDelivered)
	if err := vault.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingOwed represents a NothingOwed error raised by the Vault contract.
type VaultNothingOwed struct {
	Creditor common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingOwed(address creditor)
func VaultNothingOwedErrorID() common.Hash {
	return common.HexToHash("0x751b0fdaa408a0c7537afaf0af96a92598192bff093a0ad0f684a7c83bc223c9")
}

// UnpackNothingOwedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingOwed(address creditor)
func (vault *Vault) UnpackNothingOwedError(raw []byte) (*VaultNothingOwed, error) {
	out := new(VaultNothingOwed)
	if err := vault.abi.UnpackIntoInterface(out, "NothingOwed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Vault contract.
type VaultReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func VaultReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (vault *Vault) UnpackReentrancyGuardReentrantCallError(raw []byte) (*VaultReentrancyGuardReentrantCall, error) {
	out := new(VaultReentrancyGuardReentrantCall)
	if err := vault.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultRunPastCheckpoint represents a RunPastCheckpoint error raised by the Vault contract.
type VaultRunPastCheckpoint struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error RunPastCheckpoint(uint8 lane)
func VaultRunPastCheckpointErrorID() common.Hash {
	return common.HexToHash("0x614bba47679d8f1be2d1f1b71ffa689fa381871a5f53fb7e41c1bc605e3950b1")
}

// UnpackRunPastCheckpointError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error RunPastCheckpoint(uint8 lane)
func (vault *Vault) UnpackRunPastCheckpointError(raw []byte) (*VaultRunPastCheckpoint, error) {
	out := new(VaultRunPastCheckpoint)
	if err := vault.abi.UnpackIntoInterface(out, "RunPastCheckpoint", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Vault contract.
type VaultSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func VaultSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (vault *Vault) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*VaultSafeCastOverflowedUintDowncast, error) {
	out := new(VaultSafeCastOverflowedUintDowncast)
	if err := vault.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeERC20FailedOperation represents a SafeERC20FailedOperation error raised by the Vault contract.
type VaultSafeERC20FailedOperation struct {
	Token common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeERC20FailedOperation(address token)
func VaultSafeERC20FailedOperationErrorID() common.Hash {
	return common.HexToHash("0x5274afe73c98b4749fc91ffae6b7b574e7842cb2144a159e9377a5f20b32edf9")
}

// UnpackSafeERC20FailedOperationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeERC20FailedOperation(address token)
func (vault *Vault) UnpackSafeERC20FailedOperationError(raw []byte) (*VaultSafeERC20FailedOperation, error) {
	out := new(VaultSafeERC20FailedOperation)
	if err := vault.abi.UnpackIntoInterface(out, "SafeERC20FailedOperation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultScheduleLapsed represents a ScheduleLapsed error raised by the Vault contract.
type VaultScheduleLapsed struct {
	LapsedAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func VaultScheduleLapsedErrorID() common.Hash {
	return common.HexToHash("0x370c8062bd2699fe9d10d032919c7a5ac1fa4fc3af82c0700d98e905b2ec3094")
}

// UnpackScheduleLapsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func (vault *Vault) UnpackScheduleLapsedError(raw []byte) (*VaultScheduleLapsed, error) {
	out := new(VaultScheduleLapsed)
	if err := vault.abi.UnpackIntoInterface(out, "ScheduleLapsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSignersNotAscending represents a SignersNotAscending error raised by the Vault contract.
type VaultSignersNotAscending struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SignersNotAscending()
func VaultSignersNotAscendingErrorID() common.Hash {
	return common.HexToHash("0xaf390151c73b5ec7a799f9d6a3bc3ef13638ed328f158bb2acb6fae7d7a3e65f")
}

// UnpackSignersNotAscendingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SignersNotAscending()
func (vault *Vault) UnpackSignersNotAscendingError(raw []byte) (*VaultSignersNotAscending, error) {
	out := new(VaultSignersNotAscending)
	if err := vault.abi.UnpackIntoInterface(out, "SignersNotAscending", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultStalePlan represents a StalePlan error raised by the Vault contract.
type VaultStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func VaultStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (vault *Vault) UnpackStalePlanError(raw []byte) (*VaultStalePlan, error) {
	out := new(VaultStalePlan)
	if err := vault.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultStringTooLong represents a StringTooLong error raised by the Vault contract.
type VaultStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func VaultStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (vault *Vault) UnpackStringTooLongError(raw []byte) (*VaultStringTooLong, error) {
	out := new(VaultStringTooLong)
	if err := vault.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooFewSignatures represents a TooFewSignatures error raised by the Vault contract.
type VaultTooFewSignatures struct {
	Given     *big.Int
	Threshold *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func VaultTooFewSignaturesErrorID() common.Hash {
	return common.HexToHash("0x59b8466f13c4d54554d5f64f08f5b02563132f906fa1ae1e30fbc1e6780e4f08")
}

// UnpackTooFewSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func (vault *Vault) UnpackTooFewSignaturesError(raw []byte) (*VaultTooFewSignatures, error) {
	out := new(VaultTooFewSignatures)
	if err := vault.abi.UnpackIntoInterface(out, "TooFewSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleBacking represents a TooLittleBacking error raised by the Vault contract.
type VaultTooLittleBacking struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func VaultTooLittleBackingErrorID() common.Hash {
	return common.HexToHash("0xf86ca7637f9bf1654fe6f940888d96bd50d6259f0cae437c9d55737b1b565bfe")
}

// UnpackTooLittleBackingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func (vault *Vault) UnpackTooLittleBackingError(raw []byte) (*VaultTooLittleBacking, error) {
	out := new(VaultTooLittleBacking)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleBacking", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleGas represents a TooLittleGas error raised by the Vault contract.
type VaultTooLittleGas struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleGas()
func VaultTooLittleGasErrorID() common.Hash {
	return common.HexToHash("0x5dd42bb600374752ec882c5cc10522a55f1659aecd3d4b7f69bda1d572e0426a")
}

// UnpackTooLittleGasError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleGas()
func (vault *Vault) UnpackTooLittleGasError(raw []byte) (*VaultTooLittleGas, error) {
	out := new(VaultTooLittleGas)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleGas", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultVaultCannotPay represents a VaultCannotPay error raised by the Vault contract.
type VaultVaultCannotPay struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error VaultCannotPay()
func VaultVaultCannotPayErrorID() common.Hash {
	return common.HexToHash("0xe36dafc40c08e3237bb860354e092508acaf6dfd1b6b95d5b6fc717780203b84")
}

// UnpackVaultCannotPayError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error VaultCannotPay()
func (vault *Vault) UnpackVaultCannotPayError(raw []byte) (*VaultVaultCannotPay, error) {
	out := new(VaultVaultCannotPay)
	if err := vault.abi.UnpackIntoInterface(out, "VaultCannotPay", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongAmountReceived represents a WrongAmountReceived error raised by the Vault contract.
type VaultWrongAmountReceived struct {
	Received *big.Int
	Asked    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func VaultWrongAmountReceivedErrorID() common.Hash {
	return common.HexToHash("0x1ff641ae1e10906ee8d94b5401e1d335c0cd001d74f6a2f60dad0c489583b2b2")
}

// UnpackWrongAmountReceivedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func (vault *Vault) UnpackWrongAmountReceivedError(raw []byte) (*VaultWrongAmountReceived, error) {
	out := new(VaultWrongAmountReceived)
	if err := vault.abi.UnpackIntoInterface(out, "WrongAmountReceived", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongFee represents a WrongFee error raised by the Vault contract.
type VaultWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func VaultWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (vault *Vault) UnpackWrongFeeError(raw []byte) (*VaultWrongFee, error) {
	out := new(VaultWrongFee)
	if err := vault.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroAddress represents a ZeroAddress error raised by the Vault contract.
type VaultZeroAddress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAddress()
func VaultZeroAddressErrorID() common.Hash {
	return common.HexToHash("0xd92e233df2717d4a40030e20904abd27b68fcbeede117eaaccbbdac9618c8c73")
}

// UnpackZeroAddressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAddress()
func (vault *Vault) UnpackZeroAddressError(raw []byte) (*VaultZeroAddress, error) {
	out := new(VaultZeroAddress)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroAddress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Vault contract.
type VaultZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func VaultZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (vault *Vault) UnpackZeroCheckpointSizeError(raw []byte) (*VaultZeroCheckpointSize, error) {
	out := new(VaultZeroCheckpointSize)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroTimelock represents a ZeroTimelock error raised by the Vault contract.
type VaultZeroTimelock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroTimelock()
func VaultZeroTimelockErrorID() common.Hash {
	return common.HexToHash("0xa181d65281ce59e5d5aa9cb4661b2ab7ed36c216d6193024c090b7ca009837aa")
}

// UnpackZeroTimelockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroTimelock()
func (vault *Vault) UnpackZeroTimelockError(raw []byte) (*VaultZeroTimelock, error) {
	out := new(VaultZeroTimelock)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroTimelock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

