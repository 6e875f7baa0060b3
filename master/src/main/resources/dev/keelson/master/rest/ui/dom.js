// Builds and updates elements. Strings always become text nodes, so user data is never markup.

/** @typedef {Record<string, string | number | boolean | ((event: any) => unknown)>} Attributes */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/** @type {WeakMap<Node, Attributes>} */
const attributesByElement = new WeakMap();

/** @param {Content} content @returns {Node[]} */
function createNodes(content) {
  if (Array.isArray(content)) return content.flatMap(createNodes);
  if (content === null || content === undefined || content === false) return [];
  return [content instanceof Node ? content : new Text(String(content))];
}

/** @param {Element} element @param {Attributes} attributes @param {Content} children */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value !== "function" && value !== false) {
      element.setAttribute(name, String(value));
    }
  }
  attributesByElement.set(element, attributes);
  element.append(...createNodes(children));
  return element;
}

/**
 * A function in `attributes` is the handler for the events of that type. `data-key` identifies an element among its siblings.
 * @param {string} tag @param {Attributes} attributes @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Content[]} children */
export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Returns the handler that the target of `event` was created with. @param {Event} event */
export function findHandler(event) {
  const handler = event.target instanceof Node && attributesByElement.get(event.target)?.[event.type];
  return typeof handler === "function" ? handler : undefined;
}

/** @param {Node} node */
function getKey(node) {
  return `${node.nodeName} ${attributesByElement.get(node)?.["data-key"] ?? ""}`;
}

/** @param {Node} node @param {Node} next */
function updateNode(node, next) {
  if (node instanceof Element && next instanceof Element) {
    for (const name of node.getAttributeNames()) {
      if (!next.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of next.attributes) {
      if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    }
    attributesByElement.set(node, attributesByElement.get(next) ?? {});
    updateChildren(node, [...next.childNodes]);
  } else if (node.nodeValue !== next.nodeValue) {
    node.nodeValue = next.nodeValue;
  }
  return node;
}

/**
 * Changes only the nodes that differ from `content`, which keeps the focus, selection, scroll positions and typed text.
 * @param {Element} parent @param {Content} content
 */
export function updateChildren(parent, content) {
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const nodes = createNodes(content).map((next) => {
    const node = unusedNodes.get(getKey(next))?.shift();
    return node ? updateNode(node, next) : next;
  });
  for (const node of [...unusedNodes.values()].flat()) {
    node.remove();
  }
  let position = parent.firstChild;
  for (const node of nodes) {
    if (node === position) {
      position = position.nextSibling;
    } else {
      parent.insertBefore(node, position);
    }
  }
}
